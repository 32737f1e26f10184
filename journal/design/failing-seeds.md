# Seeds that failed outside the default range

Five simulator tests passed with their default seeds, and failed with fresh ones. The sweeps below ran on bf3a883.
They showed one new bug, two known ones, and two mistakes in the tests.

| Test | Failed | Cause |
|---|---|---|
| `TestSoleNodeKeepsWritesAfterLossOfMetadataAndWitness` | 15 of 3,000 runs, with 6 of 300 seeds from 812000001 | The short wait, and then L54 |
| `TestOldPayloadLeavesLaterWriteAfterDetectableRollback` | 7 of 1,800, from 812000001 | The short wait |
| `TestSoleNodeWithStaleCatalogServesOnlyWhenForced` | 4 of 300, from 7700001 | The short wait, and then L53 |
| `TestForcedPromotionKeepsOtherSidesWrites`, "lost its writes" | 2 of 1,200, from 910000 | The short wait |
| The same, with a false `checksum-mismatch` | 2 of 1,200 | [L102](../bugs/L102-torn-write-back-at-rejoin.md) |
| `TestBlockHistories`, "A write that both nodes lost before a flush" | At least 8 of 200 | A race in the step `failed sync` |

One or two seeds of each row were traced. The others are attributed by their message, and because they pass after the change.

## The short wait

`writeBackTime` was 200 ms, and claimed to exceed the time in which a sole node's image gets a logged write. Since e19747a the deadline is 300 ms,
and a write-back starts after 100 to 200 ms. So in about 1% of the runs it had not ended when the test went on.

- **The stale read is real, and is L54.** With seed 812000168, a write is acknowledged at 5.7635 s, and the process crashes at 5.9635 s before the image has it. The restore of the metadata
  then removes its only copy, in the group log. The forced promotion serves the block before it. Neither L60 nor K10 takes part. L54 is still open.
- **The stale catalog is L53 with a restored catalog instead of a lost one.** With seed 7700029, the write is only in the intact group log at the crash. The restored catalog does not list its volume,
  so nothing replays it, and the image lacks it after the promotion. L53 is still open, and its fix must cover this case.
- **The old payload overwrote nothing.** The test took the image's durable content as the expected one before the write-back's sync. The image then held the *later* write, which differed from that sample.
- **The diverged node lost nothing.** The test sampled its image after a power loss that had undone a write-back. The replay then correctly changed the block.

The wait is now the deadline plus the bound on a few disk operations, 400 ms. The same sweeps pass, with 500 seeds for the catalog. That fixes neither L53 nor L54: these tests were never meant to show them.

The longer wait moved another latent failure onto seed 1. `awaitPartialCopy` polled every 20 ms, and the whole copy of a returning volume could end between two polls, as with 2 of 100 seeds before.
It now checks after every event, and 150 seeds pass.

## The race in `failed sync`

The history is `write, failed sync on a losing it, power loss on b, damage on b`. Usually b has synced the write, so its damaged copy fails a certain checksum, and a's older copy stands as `unverified`.
If a's sync fails at once, the link ends before b receives the flush. The write is then uncertain on both nodes, and b's flipped bit cannot be told from a write that its power loss has torn.
The flushed version on a is good, b's bytes are kept, and nothing is reported. That is correct too, but it is another history.

The step now holds the failing disk until the peer has had time to sync. Every history that has the step passes with 200 seeds, with its outcome unchanged.
