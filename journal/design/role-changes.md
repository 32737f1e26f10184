# Clients across role changes

[Forwarding](forwarding.md) and [tokens](tokens.md) ran only in the simulator, while the daemon closed every server at a role change, and asked two registries whether a client may write.

## Servers

A volume's sockets, `Router`, limits and statistics now belong to the node in either role. Only the *backend*, with the snapshots and the congestion windows, belongs to a promotion.

| Question | Decision | Rejected |
|---|---|---|
| How does the secondary learn of the volumes? | The primary sends their descriptions in a `Ready` frame, at each change and on each new connection | Its own catalog needs its disk, and is out of date during an exclusion. The heartbeat's reply would repeat 200 volumes ten times a second, or need a version |
| How does a server close without a primary? | `Router.Abort`, after the front ends have stopped reporting results. A sent request is given back only after its connection has closed | Waiting for `io_hold_timeout`, which never ends for suspended guests |
| May a fenced program start a new VM on its node, now the secondary? | No. Only a running VM adds disks there | The load generator would have "restarted" beside its own stale connection, instead of on the primary |

## One registry

`attachment.Registry` had 1,450 lines. Its record of VMs became `vmhistory`. Its other jobs moved to `holder`:

| Job | Now |
|---|---|
| A vhost-user reconnection never gets a new token | Only `GET_CONFIG` may ask for one. With an emptied run directory the VM is refused, where its stamp used to suffice: a stamp cannot show what the other node has granted since |
| A program that is no hypervisor runs several VMs in turn | Its grants are exclusive, but fenced one by one. Each has a random stamp for the in-flight region |
| A client that has closed its disk reconnects | See below |
| A QEMU tool reconnects to a later volume of the same name | A grant keeps the volume's name |
| The clients of release 0.4.0 | Imported at the first start, with their term. They get tokens at once if that is still the node's promotion, and no other client of the volume is admitted before |

**Detached clients.** QEMU closes and reopens a vhost-user socket after a failed start. On NBD, a VM that has reconnected and closed one disk may have a second connection that has yet to reconnect.
Either may repeat old requests, so it must be refused once another client has written, and no sooner: `qemu-img info` opens a volume for writing. Release 0.4.0 counted writes in the run directory, which does not see the other node.

| Option | Verdict |
|---|---|
| Keep the token until anybody opens the volume | A tool that only reads would fence the VM for good, which was a bug once |
| `Save` at each close | Exact, but each shutdown would flush, and would wait while writes are held |
| Use the token as the save ID | Wrong. It recurs at the next close, and would validate another VM's save from before the writes in between |
| The report proposes a new random save ID, which the end of the attachment stores unless the volume has one | Chosen. No call and no further log entry, and the return is an ordinary claim, by that ID or the one that the volume had before |

## A primary without its disk

| Question | Decision | Rejected |
|---|---|---|
| The takeover waited for the primary's lease, so its VMs stalled for over 1 s | The primary stops serving, and then says why it disconnects. That releases the lease. Without the message, the peer waits as before | A switchover, which must finish the started writes on the failed disk |
| Requests that the hung disk holds | The `Router` leaves them behind and sends copies. The originals can reach only the excluded copy, whose blocks are dirty | Waiting for them, which was an outage for as long as the hang |
| One slow sector under a read | Moves no role sooner than before. Only waiting writes make the primary resign | Resigning at any stall, which failed eight tests of slow sectors |
| The daemon starts without its data directory | It forwards the VMs in its run directory's record, and answers only `status` | Opening the store later, in the same process. Replacing a disk restarts the daemon anyway |
| Where is the back-off of the role's return? | In the run directory, and in the heartbeat. No VM outlives a boot | The superblock, which is on the disk that is replaced |

**S375.** With tokens, an NBD tool's negotiation waited while writes were held, and timed out. It now ends after 1 s, and the requests wait for the token (`TestToolConnectsWhileWritesAreHeld`).

**A frozen file system** blocked `io_submit`, and with it the front ends of 6 of 40 volumes, although the peer had taken over. The call now follows the loop's turn (`Loop.RunAfterTurn`).
A sibling loop would have cost a turn for each submission.

## Measurements

Each is one run of 4 s on ten shared CPUs, at a host load of 110 to 300, so only the stalls say much. The first three precede the payload path.

| Row | Result | Target |
|---|---|---|
| `T12-role-change` | 133 ms | 200 ms; the aim of 50 ms is missed |
| `T12-disk-failure` | 191 ms | 1 s |
| `T17-4k` | p99 of 7.4 ms local and 11.7 ms forwarded, or 1.58 times. p50 of 0.8 and 2.8 ms | 3 times; the aim is 1.5 |
| `T12-disk-hang`, by `fsfreeze` | 1,231 ms | 6 s; the aim is 1.5 s |

[Later runs](failure-figures-of-0.5.md) replace these. After each of those events, forwarded `peak` had a p99 of 0.45 to 1.4 s, [for lack of CPUs](forwarding.md#forwarded-peak).
