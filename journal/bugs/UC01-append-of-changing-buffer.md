# UC1: an append stored its tail twice

**Found by.** An independent model-run test of the core. The report was overlooked until a second test repeated it (WG2).

**Symptom.** An `O_APPEND` write of 1 to 4 MiB, from memory that another process changed meanwhile, made the file longer than the call returned.

**Cause.** The fix of [K15](K15-torn-append.md) appends the whole record at the call's first request, and recognized the later requests by their bytes.

**Fix.** A request with other bytes also continues the record if its thread is still in the same call, by number and arguments. A change within the first
request still prevents the joining, which is part of K15.

**Test.** `tests/regressions/mappings/test_changing_append_buffer.py`.

**Cost.** One read of `/proc` for such a request.
