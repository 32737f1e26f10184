# Earlier bugs on format 5

The finders of earlier bugs wrote 177 scripts with real processes, which are not part of the project. Each ran once: those of L and of S190 to S196 on 87439d3c, the others on a61ad543.
143 passed unchanged. The machine had 32 cores and a load average of 30 to 350, so no time below is a benchmark. Only a script's default case ran, unless another is named.

## Back

| ID | Result | Verdict |
|---|---|---|
| L55 | 65 of 320 MiB of flushed writes are in no image and no quarantine. They are reported | [An assumption of class 3](../bugs/L55-repair-with-full-quarantine.md). 0.4.0 kept them |
| L63 | With `log` as the stale file, 8 flushed blocks are served in their old version. They are reported, and kept in the quarantine. With an empty peer, their reads fail | [Class 3](../bugs/L63-two-log-files-lose-last-commit.md), since a node in sync writes one log file. 0.4.0 served the write |
| L66 | `status --check` passes, and 1,000 reads fail after the failover | A known issue |
| S16, for sparse volumes | On a full data directory, writes to new regions of a sparse volume fail, although its image is on another file system | [Open, except for zeros](../bugs/S16-full-data-directory-fails-sparse-volumes.md) |

## A regression in speed

S17 first missed a timeout of 240 s, and then its limit of 24 s, with 40 s. Side by side, 0.4.0 missed it too: 90 and 47 s, against 85 and 47 s on 0b519a25. But the guests' latency differs.
The load is `twindisk-guest --profile uniform --rate 20000 --touched 1GiB` on 40 new sparse volumes of 100 GiB, on tmpfs, with a log of 8 MiB. The load average was about 50.

| Write p99, ms | 0.4.0 | 0b519a25 |
|---|---|---|
| The whole of S17, two runs | 58; 75 | 941; 1,469 |
| The first 8 s, in sync | 37 | 1,124 |
| 8 s in sync, after 6 s; after 20 s | 138; 390 | 1,303; 7,269 |
| The first 8 s on a sole node | 6.6 | 221 |

So it needs no resync. The suspects are the allocation of a sparse volume's checksum pages, and the checkpoints of a small log. A trial with a larger log was void, since `log_size` applies only to a new log.

The cause was [S204](../bugs/S204-first-writes-wait-for-metadata.md). On c5790de6 and three busy vCPUs, the whole of S17 had a p99 of 113 ms. Its resync took 79 s, so the script still failed.

## Passed after an adaptation

Each keeps its check of the data. The last column names a test with that history or a similar one.

| ID | Adaptation | Test |
|---|---|---|
| L04, L05 | `ID.checkpoint` in place of `ID.state`. A refusal now counts as a failure | `TestL04DamagedMetadataFileAndDataBlockLeavePeersCopy`, `TestL05StaleMetadataFileOfSurvivorRevertsNoWrite` |
| L10, L12 (2) | They passed unchanged, but only because the copied image was refused. After `accept-image`, the rollback is still detected | |
| L25 | The conversion is refused. The earlier release recovers, and stops cleanly | `TestArchivesUpgradeWhole` |
| L38 | An empty witness runs during the promotions | `TestLaterPromotionOutlastsReturnOfWrongNode` |
| L40, L49, S196 | No rejoin waits. The image is kept, and imported: for S196, its first 8 MiB. L40's foreign device stays unchanged | `TestRejoinLeavesConflictingNamedImage`, `TestVolumeThatOnlyPeerHasIsListedAndKept` |
| L54 | Both log files are lost. The image has all 202 flushed writes, and reads of 174 fail until `repair --accept-loss` | `TestSurvivorWithoutItsLogsIsPromoted` |
| L61 | `accept-image`, for the copy and for the original | `TestSurvivorRefusesNamedOriginalAfterRunOnCopy` |
| L70 | A run of the earlier release, `convert --allow-unresolved`, and `repair --source b --accept-loss`. The intact copy survives. **Until that repair, reads of the whole marked region of 256 MiB fail,** because 0.2.1 crashed after its peer's conversion | `TestDamageInMarkedRegionOfFormat1IsReported` |
| L71 | No primary receives a volume any more. The kept image is imported, and the block status is read while the primary is the resync's source | `TestBlockStatusListsBlocksThatAwaitAComparisonAtAnyTimeOfTheRequest` |
| L72 | The image has the writes before the power loss | `TestWritesOfSoleNodeOutlastPromotionOnUnreadableImage`, which is new |
| S12, the lost secondary | The resync has ended before the kill, so this shows little | `TestPairRecoversWhenSecondaryDiesAgainAfterOutage` |
| S20 | The checkpoint file must not grow after the first 5 s. It stays at 384 KiB, where the state file's limit was 256 KiB | `TestRepeatedFailedWritesLeavePreviousContentWithoutReport` |
| S42 | The write to a hole may fail with ENOSPC, as on 0.4.0 | `TestSoleNodeDiscardsOnFullDisk` |
| S46 | It passed unchanged, but its kill waited for a removed file. It now waits for `log` | |
| S55 | `log` is missing, or stale. Neither needs an operator | |
| S31 (3), S54 | None. The first run lacked the guest kernel, the hooks or `nft` | |

## Other failures

| ID | Verdict |
|---|---|
| S27 (one of 2), S191, O125 | Open, as on 0.4.0. S191 showed in round 19 |
| L67 (one of 2), O26 (one of 2) | They expect another fix than the one that was made, and fail on 0.4.0 too. L67's block fails its reads until the peer returns |
| L64 | Obsolete: an external etcd cluster is refused. See `TestExternalEtcdIsRefused` |

## Without a result

| ID | Reason |
|---|---|
| S19 | Its 8,000,000 discards exceeded 550 s at a load average of 200 to 350. With 400,000 it passes, in 7.7 s against 4.8 s on 0.4.0, but that set is too small to show the bug |
| S12, the rack outage; S24 | They stop in their set-up, as on 0.4.0 |
| S21, S22, O16 | Not run: they are Go tests or patches for an earlier tree |

## Passed unchanged

L01 (2), L02, L03, L06 (2), L07 (2), L08 (3), L10, L11, L12 (2), L13, L14, L22, L23, L24, L26, L27, L29, L31 (2), L32, L33 (2), L34, L35, L36, L37 (2), L39, L41 (2),
L42, L43, L44, L45, L46, L47, L48, L50, L51, L52, L53, L56, L57, L58, L59, L60, L62, L65, L67, L68, L69 (3), L250, L251, O02, O03, O05, O06, O07, O13, O14, O18 (2), O19,
O20, O21, O22, O23, O24, O25, O26, O27 (2), O28, O29, O30, O31, O32, O33, S01, S02 (2), S03, S04 (2), S05 (2), S06, S07, S08, S13, S14, S15, S18, S23, S25, S26, S27,
S28, S29, S30 (2), S31, S32, S33, S34 (2), S35, S36, S37, S38, S39, S40, S41 (2), S43, S44, S45, S46, S47 (2), S48, S49, S50, S51, S52, S53, S56, S57, S58, S59, S60,
S61, S190, S192, S195.

A number counts the scripts of that ID that passed. Some pass by a refusal, after which they run no command: L11, L56, L57, L60 and L65.
