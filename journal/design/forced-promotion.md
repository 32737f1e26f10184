# Forced promotion selects one whole history

## The problem

87 files in `journal/bugs` mention a forced promotion, and twelve rows of the known issues came from it. Two features caused them.

- **A promotion needed no witness.** So two nodes could serve at once (L39, L107), and something had to order two promotions afterwards. That was a history of seven wall-clock times in the superblock, the hello and the lease.
- **A rejoin merged.** Volumes that only the peer had returned, and an unfinished first copy was completed from the peer. Without a log, nothing orders a partial copy and an image, so each fix of one history broke its twin: L130 and L228, L235 and L240.

The list of what a rejoin discards came from logs, which may be lost or restored too (L229, O115).

## The rule

1. A promotion is one compare-and-swap at the witness, after the lease has expired. An empty witness will do.
2. The promoted node's catalog and replicas stand. A volume of which it has no whole copy is offline, and leaves the catalog at the rejoin, with both images kept.
3. The peer is no source. It compares its images with the primary's by content, and waits for `rejoin` unless they are equal or blank.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| When does the old lease end? | The node waits before the swap, which compares the lease | Swapping first needs a stored mark of the replaced lease, as release 0.4.0 had |
| Swap or accept the content first? | The swap. Adopting its record marks the node `inconsistent` until the command has accepted the content | Accepting first lets a stale catalog become trusted without a promotion (L219). Resuming after a crash by itself would also let a backup from that moment resume. The cost: a command that fails after its swap must be repeated |
| Two promotions, with the witness emptied between them | The confirmed record prevails, whatever its term. Promoted nodes never adopt each other's record directly | Terms alone: the second node cannot know the first one's term. The model then serves the discarded history (`NO_RIVAL_CHECK`) |
| How are images compared? | Both nodes read raw images, and exchange 128-bit digests of 1 MiB at a time, outside any membership session | The resync's dry run needs a link, which mirrors writes to the peer. The primary's checksum table would save its reads, but may be lost or old |
| Are zeros data? | Yes, unless the whole image is blank | Exempting each zero block would undo the peer's discards without a command |
| How is a volume offline in an in-sync pair? | It is not: the rejoin removes it from the catalog | Keeping it needs a stored flag on both nodes, or a failover would serve the peer's copy |
| Which catalog wins without a promotion? | One whole catalog too: the listed node's, or the later one | The union gave the same result in every test of two listed nodes |

## Costs

- A rejoin reads both nodes' data twice: once to list, and once to resync. `rejoin` waits for the first pass. A restart of the daemon repeats it. One run compared a full volume of 2 GiB in 12 s, with both nodes on one overloaded host.
- The list includes the blocks that the primary has overwritten since, because content does not show who wrote last. It is read from the divergence reports, so it also has the unrepaired ranges of an earlier comparison, such as the peer's before a second promotion.
- A promoted node that has lost its catalog needs one `volume adopt` for each image.
- A block that is damaged on the promoted node needs `repair --accept-loss`, although the peer's copy matches its checksum. The same evidence arises when that checksum is older than the image.

## What failed on the way

- The first version of the selection returned the listed node before it had checked the other node's lost catalog. A rolled-back catalog then replaced it, which `TestRolledBackCatalogDoesNotReplaceLostOne` showed.
- The command waited for service with the helper of other commands, which gives up while requests are refused. It failed on every node that had been without quorum for `io_hold_timeout`.
- Promoted nodes at first refused each other's record only in the hello. A node that had just yielded still announced its stored record, whose higher term then stopped the winner. One seed in eight of `TestLaterPromotionOutlastsReturnOfWrongNode` showed that. The model stores each record at once, and could not.
- With the peer merely ignored as a source, a block that lacked an unflushed write passed as torn, and overwrote the peer's intact copy. Such a block now has no good copy.
- The campaign's `promote-equal-copy` assumed that paused guests have no outstanding write. In one run, 11 unacknowledged writes had reached only the peer, which rightly asked for `rejoin`. The fault now compares the images, and requires no command only if they are equal.
- The model's first three counterexamples were faults of the model: it selected a history when an overtaken command ended, counted a half-open connection as a resync, and gave the swap's lease to a node that had not adopted its record.

## Checks

The membership model holds with two promotions beside crashes, reboots, lost caches and wipes of the witness (7.6 million states), and beside its restores and switchovers (7.8 million). Each of six rules has a counterexample without it.
It has no clone or restored disk beside a promotion, and does not show the comparison.

**Not closed.** After two promotions with an emptied witness between them, the earlier one's disk may return once its successor has been readmitted. If its term is the higher one, the serving node becomes `diverged`, and keeps its data. That follows from reading the code.
