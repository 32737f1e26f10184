# S807: the witness stayed down as long again after a network outage

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

After the members had lost each other's packets for 28 s, the witness needed another 28 s. No pair could fail over meanwhile, and a degraded one served nothing.

**Cause:** Raft's streams waited for TCP's retransmission backoff. etcd 3.7.4 has a read timeout for them, but sets it on a dialer that `net/http` ignores.

**Fix:** etcd 3.7.5, which repairs that. Capping the backoff was rejected, since it needs Linux 6.15.

**Test:** `TestTransportOfRaftEndsSilentStream` checks etcd's transport, and fails with 3.7.4. Only the finder's script drops real packets.
