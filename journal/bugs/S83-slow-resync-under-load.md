# S83: a scattered resync under load seemed three times slower than on 009fd02

**Found by** the script of an earlier bug, S17. **It was a wrong reading, and is no bug.**

**How it showed.** The secondary is killed, and is away for 8 s while guests write 20,000 uniform 4 KiB blocks a second to 40 volumes on tmpfs. The script reported a resync of 21 s, against 6 to 7 s on 009fd02.

**Wrong guesses.** The read-back of repairs (L36), and the rules for slow sectors (L45, S69).

**Cause.** The script takes `can_fail_over` for the end of the resync. Since L67's fix, that flag also waits for the check of the crashed secondary's images.
With `status` polled once a second, the resync had copied everything after 7.4 s on both builds, and the pair was `in-sync` with `would_take_over` by 8.5 s (7.4 s on 009fd02). The image check then took until 20 to 22 s, in two runs.
The pair has two copies during the check, and would fail over.

**After the fix of [S164](S164-scattered-resync-stalls-guest.md).** The finder's script allows 24 s for the resync after an outage of 8 s. It took 24.1 s on an idle machine, 20.8 and 24.1 s on a lightly loaded one, and 96 s on an overloaded one.
Those times include the check of the images. The resync itself was not timed again.
