# L212: the oracle gave up a write that a sole node's log held

**Found by** the simulator. **State:** a bug of the oracle, fixed.

**How it showed.** `TestRandomFaults` failed with "in sync and checked, but node a lacks block 4" (seed 91000887 on 56b252c), and with a failed read "although an intact copy was available" (seed 51009386 with `-min-storage-faults 3` on a1e4de6).
In both, a sole node acknowledged a write from its log and lost power. Its only copy of the block was then restored or damaged.

**Cause.** The oracle counted a write as durable only if it had started after the exclusion, under an unchanged witness. It gave up any other, so the peer's older copy counted as intact.
The product was right to refuse that copy, which lacks an acknowledged write. It reported the block, and withheld the payload as [L60](L60-replay-over-later-write.md) describes.

**Fix.** A write that the sole node's log held at its acknowledgement stays required. The oracle now rejects a read of the older copy, and allows the read to fail.

**Test.** `TestOracleRequiresLoggedWriteThatStartedBeforeExclusion`.
