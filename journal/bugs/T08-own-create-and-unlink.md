# T8: a mount serves an old entry during its own create or unlink

**Found by.** A model-run check of a suspicion in [R58](R58-own-rename.md).

**Symptom.** Another mount had seen the change, and a process on the changing mount then still got the old answer
(40 and 54 of 160).

**Cause.** As in R58, whose fix covered only renames.

**Fix.** It now covers every change of an entry.

The first version revoked only at a lookup, and the test failed if the other mount saw the change in a listing. A listing
now revokes all of its directory's names that changed in the last 400 ms.

**Test.** `tests/regressions/names/test_own_rename_visibility.py`.

**Cost.** That of R58, for another mount's first lookup or listing within 400 ms of any such change.
