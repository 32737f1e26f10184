# S1180: a primary with a failed disk suspended its VMs after the takeover, or never

**Found by** the simulator, once an unrelated change had shifted its schedules. **State:** fixed. It was not shown on the real programs.

**How it showed.** `TestPrimaryWithFailedDiskSuspendsGuestsAtOnce` failed with `not suspended after 300ms` for about 1 seed in 100 (219, 249, 400, 460 and 560 on 1fb803c4). The host's load had no part in it.

**Cause.** Only the tick, every 100 ms, started `on_quorum`, and only on a primary. After a disk error the peer takes over in about 7 ms of simulated time.
So the suspension usually followed the takeover, and a node that learned of the new term before its next tick suspended nothing. Its VMs ran until `on_demote`, with their requests refused. Per-VM hooks are not affected.

**Fix.** `failDisk` calls `updateQuorum` itself. The hook still runs concurrently with the takeover, which does not wait for it.

**Test.** `TestGuestsAreSuspendedBeforeTakeoverFromFailedDisk` failed 8 of 8 seeds without the fix. With it, both tests pass 1,000 seeds.

**Lead, read and not run.** A primary that resigns because its disk is slow or hangs also lets its peer take over at once, and has no disk error that would skip the delay of `peer_timeout`.
