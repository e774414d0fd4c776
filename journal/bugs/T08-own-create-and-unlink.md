# T8: a mount serves an old entry during its own create or unlink

**Found by.** A model-run check of a suspicion in [R58](R58-own-rename.md).

**Symptom.** Another mount had seen the change, and a process on the changing mount then still got the old answer
(40 and 54 of 160).

**Cause.** As in R58, whose fix covered only renames.

**Fix.** It now covers every change of an entry.

**What remains.** Reasoned: a listing, unlike a lookup, revokes nothing from the changing mount.

**Test.** `tests/regressions/names/test_own_rename_visibility.py`.

**Cost.** That of R58, for another mount's first lookup within 400 ms of any such change.
