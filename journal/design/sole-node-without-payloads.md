# A sole node logs no payloads

The one log of [format 5](format-5.md) has since replaced this path, `LogsPayloads` and the replay.
This supersedes [the payload log](payload-log.md).

## Problem

A sole node put the data of a small write into its group log, acknowledged it, and wrote the image later. After a crash it replayed the log.
A replay cannot know whether the log or the image is newer, and five bugs came from its guesses: L60, L61, L173, L209 and S42.
The fixes of L60 and L209 contradicted each other, since a restored log and a damaged image leave the same state.

## Options

| Option | Result |
|---|---|
| Refine the guess | Tried throughout 0.4.0. Each refinement needed more stored evidence, which a restore also rolls back |
| Only stop logging payloads | Serves wrong data. A write was acknowledged before its Done entry was durable, so after a power loss any content passed as a torn write. `TestOtherContentDoesNotPassAsTornSoleWrite` shows that with the fault point `acknowledge-before-end-commit` |
| **Stop logging payloads, and commit Done before the acknowledgement** | Chosen. A write takes three durable steps in series: record, image, Done |
| Also delete the replay now | Not chosen, and not built. A directory that 0.3.0 or 0.4.0 has left in a crash would no longer open. The replay goes when the converter can hand such a directory to the previous program |

The replay still needs its tests, and they need logs with payloads. So the earlier write path stays behind `replica.Options.LogsPayloads`, which no setting reaches.

## Cost

`RUNS=1 ROWS='T13-private-4k T13-shared-4k' bench/compare.sh twindisk=bin`, on e2607a65 and on this change in turn, three times each, on an otherwise idle 32-vCPU AMD EPYC machine.
The load is 10,000 writes/s of 4 KiB on a sole node. Every run held that rate. The figures are medians in µs, with their ranges.

| Disk | Measure | e2607a65 | Without payloads | Ratio |
|---|---|---|---|---|
| Private | p50 | 134 (126 to 137) | 304 (300 to 313) | 2.3 |
| | p99 | 582 (544 to 614) | 1,191 (1,015 to 1,410) | 2.0 |
| | p99.9 | 4,000 (3,985 to 4,514) | 7,934 (5,898 to 64,500) | 2.0 |
| | Write and flush, p99 | 2,208 (2,054 to 2,241) | 1,395 (1,179 to 1,481) | 0.63 |
| Shared | p50 | 537 (461 to 590) | 1,694 (1,495 to 1,865) | 3.2 |
| | p99 | 1,188 (990 to 1,592) | 3,518 (3,172 to 3,713) | 3.0 |
| | Write and flush, p99 | 4,887 (4,110 to 5,665) | 5,136 (4,846 to 5,239) | 1.05 |

A flush no longer waits for a write-back, so a commit got faster on a private disk. The p99.9 of 64.5 ms in one run is unexplained. A pair that is in sync does not take this path.

## Changed tests

| Tests | Change | Why |
|---|---|---|
| 40 simulator tests of write-back and replay, and 12 in `test/recovery` | They call `enablePayloads`, or run the program with the fault point `log-payloads`. Their checks are unchanged | They need a log with payloads |
| The seeded tests of `format4/replica` | Odd seeds log payloads, and even ones do not | Both paths exist |
| Every other simulator test, and the random seeds | Stricter: a sole node's image must durably hold a write at its acknowledgement | Nothing else is allowed now. The random seeds no longer cover the replay |
| Three histories under "A sole node's write whose result a power loss has erased" | `large write` became `held write on a`, with the same outcomes | An acknowledged write's result can no longer be erased |
| The expected failures of L61, L173, L209 and S42 | Deleted, and ported to `sole_write_test.go`. With `enablePayloads`, each of those tests fails | The scripts of L173 and S42 pass. Those of L61 and L209 wait for a pending write-back, which no longer occurs |
| The expected failure of L60 | The crashed node is of 0.4.0 | With this release throughout, the script passes |

The three histories first failed with a report of `no-good-copy` that the oracle calls false. That looked like a regression, but
e2607a65 makes the same report once the write's result is durable (`large write, wait`). The peer is readmitted while the only good copy is unreadable,
and reads fail until that copy is readable again. No data is lost.
