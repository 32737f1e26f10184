# The witness: access control, member selection and bootstrap

Options marked "not built" were rejected from reading etcd 3.7.4's source, not from a measurement.

## Authorization has a window, and users are state

A new etcd serves with authorization off until someone turns it on, and any certificate of the fleet could
write any key meanwhile. Users are also stored state: an emptied witness would lock out every pair.

- Start on a private listener, enable authorization, restart on the public one (not built). Three members
  would have to coordinate the restart.
- Authorize in a gRPC interceptor alone, from the certificate's name (not built). It has no state and no
  registration cost, but has to inspect nested transactions correctly, which etcd already does.
- Chosen: etcd's users, behind an interceptor that holds requests until authorization is on, and registers a
  pair at its first request. `init pair` is then offline, and an emptied witness recovers unaided. The price
  is that deleting a user does not revoke a pair.

etcd rebuilds its permission cache for all users at each change, three times per registration, so registering
a fleet is quadratic: 8.8 s for 400 pairs, 327 s for 4,000. Each member registers one pair at a time, so that
swaps do not queue behind many rebuilds. A change of users also rejects queued requests with
`ErrAuthOldRevision`; they were not applied, so the client repeats them. If fleets grow into the thousands,
the interceptor-only design is the one to try.

## One bad member among three

etcd's client balances round robin over its open connections, so a paused member keeps getting a third of the
calls until a keepalive (10 s at least) closes it (not built). Hedging every request would leave duplicate swaps
in flight. Chosen: only reads are hedged, after 200 ms, and a swap starts with a read. That read finds a working
member, and also returns the stored bytes, so the comparison does not depend on which release encoded the
record. Comparing revisions would be wrong, since they start again on a recreated witness.

With a 500 ms election timeout, pausing each of the three members in turn (SIGSTOP for 2.5 s, six pauses, a swap
every 20 ms) failed no call. After all three were killed for 3 s, a read succeeded 0.25 s after their restart.
The client process used 10 ms of CPU in the 3 idle seconds that followed.

## A member with an empty disk

etcd refuses an empty member only if another member answers at that moment; otherwise it bootstraps again under
its old identity and can vote without its log. After a power outage no other member may be up yet. An explicit
format command would close this, at the cost of a set-up step. Chosen: an empty member waits for the member list of
both others, and answers with an empty list itself. The list also shows whether it was re-added, so a
replacement needs no change of configuration. A member restored from an old backup is not detected.

## Local clusters

Probing for free ports races with other clusters, and a killed node's port looks free. A lock file fixes only
the first. Each cluster instead takes a random address in 127.0.0.0/8. `cluster down` matches command lines and
signals through pidfds, because a PID file can be stale or not yet written. Stopping three members at once took
6 s, presumably the leader's handover to a member that was also stopping, so they stop one at a time.

## Load measurements

`go run ./test/witnessload -twindisk bin/twindisk -pairs N` starts three members on loopback, with their data
on one ext4 virtual disk. Each simulated pair has its own certificate and connection, and publishes three values
every 5 s. Then a tenth of the pairs swap at once, three times. The machine was a 32-core AMD EPYC virtual
machine that was also compiling and testing. Ranges cover the three rounds.

| Pairs | Swaps at once | p50 | p99 | Maximum | `fleet status` | Creating and registering all |
|---|---|---|---|---|---|---|
| 400 | 40 | 22 to 36 ms | 33 to 46 ms | 46 ms | 108 to 129 ms | 8.8 s |
| 4,000 | 400 | 55 to 104 ms | 77 to 133 ms | 135 ms | 269 to 323 ms | 327 s |

No swap and no publication failed. Registration is a one-time cost, and grows with the square of the number of pairs.
