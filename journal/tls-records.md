# TLS records without OpenSSL's copies

**Problem.** A migrated GB cost 8.9 CPU seconds between hosts. A profile of `bench.site --profile cores
--steps alone` on 7 storage cores of a Xeon with AVX-512 divided 8.0 of them as follows.

| Part | CPU s/GB |
|---|--:|
| tmpfs, which stands for the devices: writing 1.5 bytes, reading 1, freeing 3 | 2.7 |
| TCP and the software switch, with two copies and the zeroing of socket pages | 1.3 |
| First touch of buffers, in a job of only 4 GiB | 0.9 |
| AES-GCM, for 1.6 bytes in each direction | 0.9 |
| OpenSSL's copies and allocations | 0.8 |
| CRC32C, and coding | 0.3, 0.1 |
| The rest: wake-ups, timers and the daemons' own code | 1.0 |

OpenSSL 3.0 copies each record into its own buffer before it encrypts, and our BIO copied it once more. It
decrypts in place and then copies to the caller. It also allocates a buffer for each record.

## Options

| Option | Outcome |
|---|---|
| Kernel TLS | Not built: the kernels at hand lack `CONFIG_TLS` |
| Keeping OpenSSL's buffers | Not built: it spares only the allocations, and costs 80 KiB for each idle connection |
| A format of our own with larger records | Rejected: it needs a negotiation, and nothing could check it independently |
| TLS 1.3 records from OpenSSL's secrets | Built in 64acde6, and reverted. The bytes are the same, so a test runs it against OpenSSL, and older peers need no negotiation |
| The cipher of Intel's IPsec library | Built with it, and reverted. Version 1.3 uses VAES only with AVX-512 |
| A VAES cipher of our own for AVX2 | Rejected: the project should contain no cipher |

## Result

The same profile, one run each: the cipher fell from 0.88 to 0.63 with the IPsec library, and copies and
allocations from 0.78 to 0.18. I had expected the cipher to be three times as fast, but its input is in no
cache. On an EPYC without AVX-512, where only the record layer applies, the cipher takes 1.4 s/GB, and a whole
migration went from 7.9 to 7.1 and 7.7 s/GB (other machines of one type, so this is within the noise).

## Decision

OpenSSL keeps the records. The gain of 0.85 s/GB in the profile did not stand out from the noise of a whole migration, and its
price was 500 lines that handle traffic secrets, nonces and key updates, with two ciphers chosen at build and run time. Such code
needs a larger gain and an independent review. Kernel TLS, or an OpenSSL with VAES, would give most of it with no code here.

## What remains

The target of 4 s/GB is not met; [a later profile](byte-cost.md) agrees. On that EPYC, tmpfs takes 1.9, the cipher 1.4, TCP 1.9 and checksums with coding
0.6, which is 5.8 before any code of ours. Real devices would replace tmpfs by DMA, and real network cards the
receive path of the switch.

- Passing ciphertext by `vmsplice` would spare the sender's copy and zeroing, 0.2 s/GB.
- A migrator could reuse the source's block checksums where blocks stay aligned, 0.1 s/GB.
