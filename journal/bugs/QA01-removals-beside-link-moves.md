# QA1, QA3, QA4: the namespace repair mishandled removed links

**Found by:** an independent model-run retest of RM4's second fix, with random renames, links and removals.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| QA1 | A link that was removed after a recovery returned at the next repair, under the name of a lost rename. RM4's fix caused this | A removal erased the `LinkMove` only if the entry had been renamed, and the recovery had brought back the entry from before | Every removal erases it, at the cost of one more read. So does a repair that finds the link removed |
| QA3 | A renamed link had neither name if the removal of another link was lost too | The counts agreed, so the file was not examined | The repair examines each file that has a `LinkMove` into an outdated shard |
| QA4 | A file without names got back one that had been removed | It got its last recorded name | It gets its newest remaining name, or one in `/lost+found` |

**Test:** `test_repairs_follow_removals_of_links` in `tests/regressions/recovery/test_recovery_transactions.py`, in which
all three showed. A rerun of the random test showed QA1 once more, after a second recovery, as the repair erased no record
before the acceptance (`test_second_recovery_restores_no_name_from_before_the_first`).
