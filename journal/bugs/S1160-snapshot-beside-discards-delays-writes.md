# S1160: a snapshot beside queued discards delays writes far beyond `--max-delay`

**Found by** a model that wrote none of the code. **State:** open. No data is lost.

**How it shows.** A guest has 30 discards of 1 GiB outstanding, on a disk that takes 4 ms for each `fallocate`, and writes 4 KiB elsewhere without a flush. `volume snapshot create --max-delay 0.3s` fails, as documented.
But the write waits until the last discard has ended: 5.9 s in two runs, against 0.07 s without the snapshot, and 4.0 s before the zeroings had a budget.

**Cause,** by reading. The snapshot's barrier flush waits behind the zeroings, no write passes a flush, and the snapshot's end does not withdraw it.

**Not tried.** Submit that flush only once the earlier changes have ended, or cancel it when the snapshot ends.
