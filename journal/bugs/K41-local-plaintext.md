# K41: data within one host is plaintext

**Found by.** The documents already admitted it.

**Symptom.** None was observed.

**Cause.** After the TLS handshake, a data connection drops encryption if both ends see a loopback
address or their own.

**Fix.** None, as it breaks no promise. The handshake authenticates both ends, and encryption is promised
between hosts. These bytes never leave the kernel, and capturing them takes privileges on that host. A
tunnel between two loopback addresses must encrypt by itself.
