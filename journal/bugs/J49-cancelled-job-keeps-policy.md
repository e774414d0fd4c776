# J49: a cancelled job leaves files under a policy that their bytes do not meet (by design)

**Found by:** a model-run review of the project's documents. No change was tried; see also [K43](K43-underprotected-files.md).

**Why no fix exists:** A job gives a file its policy before it moves the bytes, so that concurrent writes already have the new layout. At a cancellation, such a file has bytes in both layouts.

| Option | Result |
|---|---|
| Restore the old policy | The bytes that were moved or written since do not meet that one. After a job that lowers protection, the file would be the underprotected one |
| Finish or undo the started files | Either moves bytes after the cancellation, without a bound, since a scan runs far ahead of the copies and one file can be most of a job |
| Change the policy only after the move | Writes during the move would have the old layout, so the job of a busy file would never end |

So some policy is unmet unless the cancellation moves bytes. The files stay readable with their old protection, `show` and `status` report them, and `exnode migrate` finishes or undoes the job.
