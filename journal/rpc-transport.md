# RPC transport

Earlier measurements on this hardware set the constraints: waking an idle core costs about 30
microseconds, a timer per request halves throughput, and kernel TLS is unavailable. The choices below
follow from those figures; the rejected options were reasoned about, not built.

| Question | Rejected | Chosen |
|---|---|---|
| Who writes | Asio sockets and `ssl::stream`, which are not thread-safe and need a hand-off for each send | The caller, on a plain descriptor. Asio provides only readiness, timers and name resolution |
| Timeouts | A timer per call | One sweep per connection, armed for the earliest deadline and at most every 10 ms |
| TLS output | A socket BIO: one system call per 16 KiB record, and SIGPIPE | A memory BIO, 128 KiB per system call, for two more copies |
| Dead peers | Closing a connection when a call times out, which punishes slow requests | Pings. A server under backpressure cannot read them, so it sends pongs unasked |
| Bulk traffic | All connections on the same threads | After the handshake, a migrator's connection moves to its own I/O thread |

One stream of 1 MiB appends into a depot on tmpfs (`depot_benchmark --streams 1 [--tls]`, three
alternating runs, both ends counted, shared machine at a load average of about 50):

| Data phase | GB/s | CPU-seconds/GB |
|---|---|---|
| Plaintext | 0.82-1.14 | 1.7-1.8 |
| TLS 1.3, AES-128-GCM | 0.50-0.64 | 3.5-3.7 |

Encryption doubles the CPU cost of the whole path, which is why loopback data leaves TLS after the
handshake.

AddressSanitizer found that Asio 1.22 selects `aligned_alloc` or `operator new` by whether a standard
header was included first, so two source files disagreed. The build now sets the macro itself.
