# O120: the oracle requires the quarantine to keep an unreadable block

**Found by** the simulator (`TestRandomFaults` on 99e86d1: seed 80128380 with `-min-storage-faults 3`). **State:** see the last paragraph. Until 0.5.0: an open error of the oracle. The product is right, and no data is lost.

**How it shows.** Rule 4 fails with "node b overwrites block 2 of vm01, whose bytes no record explains, without keeping them".

**History.** Both nodes lose power. Block 2 of vm01 is damaged on b, and every read of b's images fails for the next 26 s.

| Time in s | Node b |
|---|---|
| 13.106 | Fails to read block 2 alone |
| 13.132 | Fails to read blocks 0 to 5 in one request |
| 13.138 | Writes the newest version of block 2, which a holds intact |

No read of the damaged bytes succeeds, so b cannot keep them.

**Cause.** `mayOverwriteDamage` excuses an unreadable copy only with `hasFailedOwnRead`, which describes the latest read. The failed read of six blocks clears it, although the block's own read has failed before and none has succeeded since.
That is inferred from the trace and the oracle's code. The seed was not run with a corrected oracle.

**Not done.** A longer read that fails should leave `hasFailedOwnRead` as it is. Until then, random seeds can fail this way.

**Obsolete in 0.5.0.** The oracle was rewritten for format 5, and has no `hasFailedOwnRead`. The seed gives another history now.
