# A daemon without free descriptors named the wrong cause

**Symptom.** A depot that reached `RLIMIT_NOFILE` just at its listening socket exited with "cannot listen on ADDRESS: Bad file descriptor". `test_start_without_resources_names_the_cause_and_loses_nothing` saw it only rarely, since other threads open descriptors at the same time.

**Cause.** The congestion control of a loopback socket was set before the result of `socket` was checked, and that call replaced `errno`.

**Fix.** The result is checked first. The other sockets' error paths were read, and check it first already.

**Test.** `ChannelTest.ListenWithoutFreeDescriptorsNamesTheCause`.
