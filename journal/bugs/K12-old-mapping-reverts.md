# K12: an old mapping reverts after a lost write (open)

**Found by.** Documented as a limit; an independent model-run test reproduced it.

**Symptom.** `lostlost` became the saved bytes and zeros, without `SIGBUS`.

**Cause.** All handles share one inode's pages, and the kernel maps a cached page without a request.

**Attempt.** While another handle has a pending loss, page fills failed with `EIO`. That passed the tests of
K12 and of K14's mapping, and failed three cases of
`test_new_handle_reads_saved_content_beside_an_idle_writer_with_a_loss`: one idle handle would keep every new
process from mapping the file. It was undone. [K14](K14-false-end-after-loss.md) has the attempt with a second node ID.

**Given up:** a second attempt failed those fills only if the older handle had filled pages itself. It passed this test.
But while that process stayed idle, every new mapping of the page gave `SIGBUS`, also for its saved bytes. One idle
process with a mapping would so crash all later ones, without a time limit. `filemap_map_pages` gives both mappings the
same page, so only a second kernel inode could serve both.

**Test.** An expected failure in `tests/regressions/mappings/test_kernel_state_after_loss.py`.
