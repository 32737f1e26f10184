# K23: the documents contradicted each other or the code

**Suspected by** a model that compared the manual with the requirements. **State:** open.

**How it shows.** Fourteen statements disagreed. In three of them the code breaks the stronger one, which therefore stands:

| Statement | The code |
|---|---|
| Promise 10 bounds in-flight memory by `buffer_pool_size` | NBD adds about 4 MiB per export and 128 KiB per connection, and a snapshot up to 10 MiB |
| Damage passes as data in only two cases, both reported | Equal damage on both nodes also stands once both have lost the checksum. Since the fix of L59 it is reported, unless the pair is degraded |
| Promise 6 has no assumption on vhost-user | A stale client other than QEMU writes again ([K14](K14-stale-vm-is-not-fenced.md)) |

**Cause.** Pages were not revised with the code, or left out a condition.

**Tried.** The first two rows above come from the manual, and were not run here. The others were settled as follows:

| Subject | What holds | Evidence |
|---|---|---|
| A sole node loses power together with the witness | It needs its peer. The result of 10 to 11 s is marked as old | Run once: it did not serve within 30 s. With the witness running, it did after 11 s |
| A sole node beside an emptied witness | A restart of its daemon also makes it need its peer. The runbook says so | Run once |
| A pair's connections | Twelve, with the two sentinels | Counted with `ss` |
| The alerts' delays | Those of the rules, now in the table | `alerts.yml` |
| An unreadable copy | It blocks the verdict only if the other copy is not known to be good | Read in `internal/recovery` |
| Mirrors | Reports, their acknowledgement and the quarantine have none | The format's pages |
| A full data directory | It fails only sparse volumes' writes, but that excludes the whole node | The membership page; not run |
| `on_quorum` | It needs a running daemon, and `takeover_timeout` at six times `peer_timeout`. The secondary [waits that long](O99-takeover-outruns-on-quorum.md) by itself | The libvirt page and `internal/config` |
| `unclean-restart` | It no longer exists, and the old result no longer names it | The changelog |
| The README: a restart or an upgrade restarts no VM | Only if the daemon is back within `takeover_timeout` | The membership page; not run |
| The README: a pair with both nodes needs no witness | Only while in sync, and not after a reboot | The membership page; not run |

**Expected failure.** `K23-stalled-readers-exceed-buffer-pool.py` stalls two NBD readers on each of 100 volumes. Beside a pool of 4 MiB, the node grew by 30 to 41 MiB in 4 runs, and by nothing in the control.
Charging that memory to the pool was not tried: stalled clients would then stop all volumes, which is why [it is private](../design/nbd-stalled-clients.md).
