# Socket I/O on the event loop

## Problem

Thread wake-ups dominate a write's latency, so the replication link and NBD run on the volume's
loop, with no reader or writer goroutine. There is one link per volume, so idle buffers must be small.

## Design

`internal/socket` serves both. One `recvmsg` fills the caller's buffer and a 64 KiB read-ahead
segment. Output is sent once at the end of the turn, or from the caller's buffer as soon as 64 KiB
are pending. Segments come from a shared pool, and an idle socket holds none. `crypto/tls` runs over
that socket, and small writes are merged into one record before encryption.

## Measurements

`go test ./internal/transport -run xxx -bench . -benchmem -benchtime 300ms -count 3`, on loopback, on a
32-vCPU AMD EPYC VM that was compiling and testing at the same time. The loop was the first one
(a goroutine on Go's network poller), and each turn still ended with a read that returned EAGAIN.
The variants ran one after the other, not alternately.

| | TLS | Plaintext |
|---|---|---|
| 4 KiB and a 1-byte reply, mean round trip | 29.2, 30.4, 28.8 µs | 19.9, 22.8, 23.2 µs |
| 128 KiB messages at depth 16, one stream | 0.87, 0.80, 0.62 GB/s | 2.08, 2.39, 1.84 GB/s |
| Allocations per message, both ends | 4 | 0 |

One TLS stream is well below the 2 GB/s target for a single volume: one thread per side does both
the cipher and the system calls. [Large writes](large-writes.md) adds streams on other threads.
`crypto/tls` allocates a 24-byte reader whenever it reads from the connection below it.

400 concurrent dials, with Ed25519 certificates and the handshake table full of idle connections,
took 86 ms (one run).

## Alternatives, rejected by reasoning and not built

- **Session resumption.** Full handshakes are fast enough, and they check the current certificate.
- **Refusing new connections at the handshake limit.** Idle connections would exclude the peer until
  their timeout. The oldest handshake of the source address with the most is closed instead.
- **Treating every short read as an empty socket.** Data and FIN can arrive in one edge-triggered
  event, and the end of the stream would be missed. The EAGAIN read is skipped only when the watcher
  reports that no event carried a hang-up.
- **Copying every NBD read result to the socket's queue.** A stalled client would keep 4 MiB.
  Results stay in the device's buffers instead, and are dropped and read again after 100 to 200 ms.
