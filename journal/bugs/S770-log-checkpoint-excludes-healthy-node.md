# S770: a checkpoint of many volumes stalled guests, and excluded a healthy node

**Found by** a model that wrote none of the code, on 0.5.0.

**How it showed.** 400 volumes, 20 of them busy, on equal disks with writes of 15 ms. Guests stalled for 1.7 to 10.7 s, and a healthy node was excluded as stalled or slow.

**Cause.** A checkpoint stored every volume, two at a time, and outlasted the log's spare quarter. `MakeRoom` counted none of its steps as progress.

**Fix.** [The parallelism rises as that quarter fills](../design/checkpoint-pace.md), and a waiting writer counts the stored states as progress.

**Invariant.** The log's start moves only after every replica has stored its state. That is unchanged, and so are the formats.

**Result,** in single runs of the script on three busy vCPUs:

| | Longest stall, ms | Writes/s, of 1,200 | Exclusion |
|---|---|---|---|
| Before | 2,158 | 826 | Yes |
| After | 256 | 1,186 | No |
| After, with only the 20 busy volumes | 248 | 1,186 | No |

**Tests.** `TestCheckpointOfManyVolumesEndsBeforeWritersWait`, `TestCheckpointIsParallelOnlyWhenAwaited`, `TestWriteThatWaitsForACheckpointCountsItsStepsAsProgress` and
`TestWriteThatWaitsForCheckpointsThatFreeNothingIsAStall`, all on a simulated disk. Each failed with its rule removed.

**Cost.** A late checkpoint has up to 128 writes in the disk's queue.
