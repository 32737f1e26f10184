# The simulator

## Problem

The model in `spec/` checks the protocol, not the code, and real processes pass through the narrow windows of
recovery too rarely. The faults that matter need two or three events within a millisecond of each other.

## Design

The control plane and the volumes reach disks, network, witness and clocks only through `pair.Options`, and their
background work is coroutines on event loops. `test/simulation/world` implements those interfaces with one virtual
clock, one event queue and seeded random number generators. So the product's code runs unchanged, and a seed replays a run:

```sh
go test ./test/simulation -run TestRandomFaults -args -first-seed SEED -seeds 1 -trace
```

| Part | What it does |
|---|---|
| Checkers | Guests run on every node that offers a volume. Each reply is checked against the history of writes and both disks' current and durable content. A run ends with identical copies and no false alarm. |
| `TestRandomFaults` | 14 faults from a random subset of the kinds, at gaps from microseconds to 21 s, with requests in flight. Two runs in three shorten the metadata intervals, so intent bits clear amid the faults. |
| `TestSecondaryKeepsEpochOrder` | Epoch order: 1,000 power losses with 10,000 writes outstanding. |
| Scenarios | One incident each, with either node as the primary. Each ends in identical copies unattended, or in a refusal whose text names the cause and the way out. |
| `test/faultpoint` | Named fault points in the product, each with the test that must fail. They replaced patches of the source text. |

Until release 0.2.1, random faults never destroyed the only good copy, and never forced a promotion ([now they do](#a-crash-plus-a-disk-fault)). The
scenarios covered those cases. Where a rule matters only in a window that guests cannot observe within a few seeds,
its planted fault points at a unit test of the membership machine or of `pair`.

Two planted faults survived at first: an exclusion without a sync, and a failed sync taken as a success. Random
faults rarely cut the survivor's power before the next checkpoint, and the failing-disk scenario was satisfied by the
superblock's errors alone. Each got a scenario.

## Faults found

The last column names the planted fault that brings it back. Seeds change with the code, so where a seed is given, it is
that of the named scenario with the planted fault. The seeds of the first five were not kept.

| Found by | Cause | Fix | Planted fault |
|---|---|---|---|
| random faults | Metadata that a crashed process had written but not synced was read back and trusted as durable. | Sync before reading. | `metadata-is-read-without-sync` |
| random faults | A write in flight during a failed sync was acknowledged by a later sync. | Such a write fails. | `write-outlives-failed-sync` |
| random faults | An emptied witness cleared a pending rejoin, so the primary served alone while its peer could take over. | The rejoin stays pending. | `emptied-witness-clears-rejoin` |
| random faults | A replaced disk was served before the record listed it. | Serving requires both disks in the record. | `serve-with-unlisted-peer-disk` |
| random faults | A primary that resumed from a pause restored its record over a takeover that an emptied witness had lost. | Restoring needs a lease. | `record-restored-without-lease` |
| the model | A restarted primary resumed by replay, with nothing to replay. | Replay requires a resync by the same process. | `replay-after-restart` |
| fault campaign | After the sole node crashed, its degraded writes were reported as divergence. | No report if the record is degraded. | `degraded-writes-reported-as-divergence` |
| fault campaign; seed 1 | Writes failed by `io_hold_timeout` were on one disk only, and the nodes resumed as in sync. | Failing requests forces a resync. | `failed-writes-are-not-resynced` |
| reading; seed 1 | A restarted primary with a full disk reconnected every 2 s. Each session restarted the secondary's timeout, so no node served. | The deadline spans sessions. | `reconnect-extends-catch-up` |
| reading; seed 1 | A primary whose seal hung stopped reading the witness, so with the link cut it never stopped its VMs. | It keeps polling. | `no-poll-while-sealing` |
| reading; seed 1 | A forcibly promoted old disk stopped serving when its peer returned with a later checkpoint. | Forcing raises the checkpoint number. | `forced-disk-is-marked-old` |
| reading; seed 3 | Two forced promotions from one term looked like one, and the loser's writes were discarded unreported. | Each node forces terms of its own parity. | `forced-terms-collide` |
| `TestTwoForcedPromotionsLeaveOneDiverged`, original seed 68 | Both forced nodes ended up diverged, the primary included. | The winner clears the mark. | `prevailing-forced-node-stays-diverged` |
| reading; seed 1 | A crash between storing the diverged mark and its reports lost the reports. | They are made again at start. | `crash-loses-diverged-reports` |
| random faults, original seed 22655 | A node that resumed from a pause reported the pause as a disk stall, and was excluded. | Stalls are measured in running time. | `pause-counts-as-disk-stall` |
| random faults, original seed 83188 | The secondary cleared the intent bit of a write that was still in flight, so a crash left a stale checksum and a false alarm. | Regions in doubt keep their bits. | `intent-cleared-under-write` |
| random faults, original seed 23828 | A stopping node closed the superblock during a write of it. | It waits for the write, and starts no other. | `superblock-is-closed-during-write` |
| random faults, original seed 91906 | A deletion that failed on a full secondary left the catalogs different while in sync. | The session ends, and the next one applies it (`TestFailedDeletionReachesPeer`). | none |
| `TestTwoBadDisksRecover` | `status` did not name a failed disk. | It does. | none |
| reading | A torn superblock copy stayed torn, so the next write could tear the other. | Reading repairs it (`TestSuperblockDamage`). | none |
| reading | A slow seal of an abandoned exclusion could finish a later one early. | Exclusions are numbered. | `abandoned-seal-finishes-exclusion` |
| reading | Waiting for the stored state could return while a different state was being written. | It also waits for that write. | `await-stored-ignores-write-in-progress` |

## Millions of seeds

Each earlier release check ran 100,000 to 300,000 seeds, and each found one fault. For 0.2.1 the same test ran on up to 384 cores, at about 9,000 seeds/s.
That found these faults, at rates of one in 300,000 to one in 2 million. Those of the witness are in [witness-rollback.md](witness-rollback.md).
The seeds are those of the commits that had the fault.

| Seed | Cause | Effect | Fix |
|---|---|---|---|
| 3302503 | The periodic clearing of intent bits overlapped that of a stop, which reset its record of later writes. The stop then failed to store the checksums. | `no-good-copy`; on a degraded pair, **a reverted write** | The two are serialized (`TestStopDuringIntentClearingKeepsBitOfLaterWrite`) |
| 12510948, 13070885 | A full primary ranked as a failed disk. Its peer failed a sync, and crashed before it could store that or report it. | **A lost unflushed write** | A full disk ranks like a crashed node (`TestFullDiskIsSourceRatherThanFailedOne`) |
| 3083773 | A write failed on a full primary while a resync listed the holes, which then cleared its dirty bit. | Different copies of a failed write | No holes are accepted after such a failure |
| 4526857 | The secondary forgot a failed write before the record listed it again, and the primary lost power. | The same | It keeps the block dirty |
| 1617 | A switchover closed the link before the frame that keeps a failed write dirty. | The same | One more checkpoint |
| 6011970 | A catalog write failed but took effect, and the creation removed the image. | A `size-mismatch` report | The catalog is read back |

By their traces, seeds 6962493, 12360225 and 12473264 have the cause of 4526857: a write failed on a full primary between a resync and the rejoin.
In seed 12254970 the primary failed a sync and the secondary lost power, so both lost an unflushed write, and its block was reported as `no-good-copy`.
That is true, but after two power losses the block would have kept its old content and stayed readable. The product and the checker are unchanged, so such a seed can fail again.
On 826424b, 1,150,000 seeds passed: 46 ranges of 25,000, from 12000001 in steps of 50,000.
The first 30 ranges had had five failures before.

Five of the six faults involve a full disk, which the injector allows at any time. The test is far from exhausted, so a release should run millions of seeds and not 100,000.

## A crash plus a disk fault

Millions of seeds had passed on release 0.2.1, and yet one crash plus one flipped bit destroyed the good copy. The random test could not
find that, for five reasons: its guests touched 12 blocks per volume, it had no read errors, damage or named images, it never hit the source of a
resync, it restored only old witness backups, and it accepted `unclean-restart` and `old-disk` reports in every run.

| Option | Assessment |
|---|---|
| Inject only faults that leave an intact copy, and require every read to succeed | Simple, but that is how the old test came to spare the source of a resync. It never checks that a read fails instead of returning wrong bytes. |
| Ask the product which blocks it considers lost or unresolved | The product's mistake would excuse itself. |
| Derive what is excusable from the disks and the history (chosen) | Faults need almost no preconditions. The oracle is about 900 lines, and needs tests of its own. |

After each fault, the oracle looks at both simulated disks. If neither holds the required version of a block, reads of that block may fail from then on.
*Before* each fault, it requires that one of them does, so a later fault cannot excuse a copy that the product has overwritten.
A report needs a fault on each of its blocks, on the node that it names. The simulated operator acts only if the only listed replica has lost its
metadata, if a node has lost both twins of a file, or to correct exchanged device names.

The oracle excuses wrong bytes in four cases, each limited to the blocks and the exact content concerned:

| Case | Why no node can know better |
|---|---|
| A block is damaged while a write to it is in flight or unflushed, or after both tails are lost, and no listed replica holds a known version | The damage looks like a torn or unlogged write. A read that returns it requires an `unclean-restart` report, unless both copies have the same damage. |
| The same, for a write that was flushed less than 2 s before its node lost power, or 100 ms on a node that served alone | The log entry of the sync is committed after the acknowledgement, so the write looks unflushed. If the damage restores the previous version, nothing is reported. |
| A node that serves alone is rolled back by less than 15 s, and reboots | The witness has not heard of the lost writes yet. |
| `promote --force`, for the blocks that the promoted node does not hold | The operator accepted that. |

The generator has two preconditions left. Only one node at a time loses its metadata, and not a sole node together with the witness, since no member would
then know of the loss. A clone runs only beside an original that reaches the witness, since it may otherwise take over, like a restored node.

The history became stricter too. A write that failed, or whose process died, could formerly take effect at any later time, which hid stale reads.
A degraded write was excused if both nodes lost power, and so was an unflushed write that was submitted after the first of the two losses.

### What it finds in release 0.2.1

These runs used commit 90d4486, whose recovery is that of 0.2.1, with 40 seeds for each variant of `known_faults_test.go`.
The oracle was corrected afterwards, as the next section lists. Its final version, on commit 92c3d81, still failed every row: in 5 to 160 seeds, 1,180 of 1,480 in all.

| Test | Variants | Failed seeds | Usual violation |
|---|---|---|---|
| L01 flipped bit on a crashed primary | 4 | 160 of 160 | The last intact copy is overwritten, or a read returns the damage |
| L02 unreadable block on a crashed primary | 4 | 160 of 160 | Unreadable, although an intact copy was left |
| L03 read errors during a resync | 2 | 80 of 80 | In sync without the blocks |
| L04 one metadata file and a data bit | 3 | 99 of 120 | The last intact copy is overwritten |
| L05 stale file on the survivor | 1 | 14 of 40 | A stale read, or no recovery |
| L06 stale catalog | 2 | 80 of 80 | The volume is gone or has shrunk |
| L07 restored image | 4 | 124 of 160 | In sync without the blocks, or a stale read |
| L08 exchanged images | 4 | 121 of 160 | The foreign image is read or written |
| L09 full survivor, empty peer | 1 | 8 of 40 | In sync without the blocks |
| L10 clone | 1 | 40 of 40 | The clone answers requests |
| L11 restored witness | 2 | 80 of 80 | The excluded node serves |
| L12 restored store | 3 | 101 of 120 | A stale read |
| L13 forced promotion | 2 | 40 of 80 (all with an empty peer) | Blocks are discarded without a report |
| L14 dropped write, then a crash | 2 | 80 of 80 | No report |
| L16, the sequence of seed 9081862 | 1 | 17 of 40 | A lost write |
| L16, the sequence of seed 12254970 | 1 | 6 of 40 | A false `no-good-copy`, or an unreadable block |

Three first attempts found nothing. L09 needs more ranges than the resync has in flight. L13 needs intent bits that have cleared, since the report covered
their regions. Seed 12254970 fails on commit 8478ba0 and no longer on 2fc8806; one failed sync beside the power loss was not enough, since its trace has a
second one after the nodes have reconnected. A seed's meaning changes with the code, so both seeds are pinned as fault sequences as well as numbers.

`TestRandomFaults` failed 1,757 of 5,000 seeds. A run stops at its first violation:

| Violation | Seeds |
|---|---|
| Damage was not reported, or was served as adopted content without a report | 443 |
| A false report (`unclean-restart` 313, `old-disk` 52, `no-good-copy` 22, others 3) | 390 |
| The pair did not recover without an operator, or refused a command | 246 |
| A read returned wrong bytes | 183 |
| An exchanged image was written, which the oracle then forbade altogether | 158 |
| A clone answered a request | 138 |
| The last intact copy was overwritten | 103 |
| A block was unreadable, although an intact copy was left | 57 |
| A listed or in-sync node lacked a write | 39 |

Without the storage faults, 219 of 3,000 seeds failed, 214 of them by an `unclean-restart` report that the oracle does not accept.

### What it finds in the new recovery

The first version with the write log passed the old random test, and failed 9% of the new one's seeds. Many of those were mistakes of the oracle.
The product's were these, the frequent ones first:

| Cause | Effect | Fault point |
|---|---|---|
| A rolled-back replica's own old records explained its differences | No `old-disk` report | `rolled-back-records-explain` |
| A report was stored after its repair | A crash or a lost link erased both the damage and its report | `repair-before-report` |
| An adopted volume stayed dirty in its log, and a sole node marked whole resolved regions as dirty | Any damage there was repaired without a report | `adopted-volume-stays-dirty`, `resolved-region-is-dirty` |
| Replaying a snapshot's records cleared the block sets that were marked after them | A second restart forgot a power loss or a rollback | `snapshot-repeats-synced-writes` |
| `promote --force` kept the checksums of rolled-back metadata | **The stale peer overwrote the promoted node's writes** | `excluded-copy-beats-unconfirmed-write` |
| An excluded copy of an older version beat a torn copy of a flushed one | **A lost flushed write** | The same |
| An empty disk confirmed a zeroed block | Wrong bytes without a report | `excluded-copy-confirms-content` |
| Accepted holes were not in the log | **Damage was served** after a power loss | `unlogged-hole` |
| A failed replica could not be resized, which precedes the merge | The pair never reconnected | `failure-prevents-resize` |
| Unreadable probes were not repeated | A restored image became in-sync | `trust-unreadable-probes` |
| A restart after a failed commit overwrote the slot with the log's last durable page | **A sole node lost its log** | `overwrite-committed-slot` |
| A sole node logged the checksum of a failed write, which a failing sync then dropped | **A block without damage became unreadable** | `examine-unsynced-failed-write` |
| The checksum of a write that outlived a failed sync was in the table, but not in the log | The block looked damaged after a restart | `replay-omits-dropped-checksum` |
| Transient read errors in both superblock files or both log files counted as their loss | A sole node needed an operator | `skip-unreadable-superblock-slot`, `unreadable-log-is-lost` |
| Blocks without a good copy counted as probe mismatches | A false `old-disk` report | `probe-rejected-block` |
| A session was used after a volume's health had ended it | A panic | none |

The oracle's first version demanded what no node can know. It now accepts these, each only on the blocks concerned:

- An `unclean-restart` report for damage in an intent region after both tails are lost, and a `checksum-mismatch` for a write that a failed sync dropped.
- A write that was flushed just before a power loss, as the table above says. The first version also assumed that a sole node settles its interrupted writes before it serves.
- Unreadable blocks where an interrupted write meets several damaged ones, since those look like a rollback.
- Writes to exchanged images, since the node follows them by their identities. The data must still be the volume's own.

One state needs a guest or an operator: if a block is unreadable on the only listed node and no node has its checksum, the resync waits for it. The alternative was to give both
tables a checksum that matches nothing. Then a read outage of 10 s during the resync of an adopted volume would make every block unreadable for good.

## Limits

- One thread runs everything. The world panics when a file, stream or `Defer` is used from the wrong loop, but it does
  not see other data races.
- The front ends, TLS, etcd and the kernel are not in it, and so neither is the refusal of stale guests.
- A clone never connects to the peer, and named images are never missing, too small or replaced by another device.

## Runs of one million seeds

Each run used fresh seeds, after the failures of the previous one had been fixed. Replay a seed at its commit.
All seven failures at 347a076 had two or three storage faults, which only half of the runs draw. So the later searches passed `-min-storage-faults 3`.
Those without a range ran for a fixed time on 50 machines, each from its own multiple of 100,000, and a machine stopped after two to four failures.

| Commit | Seeds | Storage faults | Failed |
|---|---|---|---|
| d4f0a06 | 144,000 | 0 to 3 | 11 |
| 8778683 | 3,000,000 to 3,999,999 | 0 to 3 | 20 |
| 8596615 | 4,000,000 to 4,999,999 | 0 to 3 | 10 |
| 347a076 | 5,000,000 to 5,999,999 | 0 to 3 | 7 |
| 5ce782d | 6,000,000 to 7,199,999 | 3 | 11 |
| 02ab716, before a rebase | 1.69 million from 10,000,000 | 3 | 77, of which 65 were unreported damage, by one mistake of the rewrite |
| 13f0137, before a rebase | 0.95 million from 20,000,000 | 3 | 61, after the oracle was tightened and the group log added |
| 51cb01b, before a rebase | 1.00 million from 30,000,000 | 3 | 4, all of the oracle |
| 51cb01b, before the shards | 1.43 million from 40,000,000 | 3 | 1, of the oracle |
| 73e165e | 60,000,000 to 60,999,999 | 0 to 3 | 33, all by one panic that came with the shards |
| 5be0874 | 70,000,000 to 70,999,999 | 0 to 3 | **0** |
| 5be0874 | 80,000,000 to 80,999,999 | 3 | 2: a false `old-disk` (80335482), and one of the oracle |
| 1a4bde7, before a rebase | 90,000,000 to 90,999,999 | 0 to 3 | 1, of the oracle |
| 5453cc2 | 100,000,000 to 100,499,999 | 0 to 3 | 1, of the oracle |
| 7e06529 | 90,000,000 to 90,999,999 again | 0 to 3 | **0** |

Each of these failures is fixed. The tail is not exhausted: expect about one failure per million seeds, and more after a change of the oracle.

A seed now draws its faults, its requests and the world's delays from separate generators, and each step has its own. So a change of the product's
timing leaves a seed's faults as they are, although it still moves the window that they must hit.

### The rules of Decide

`Decide` had gained one predicate for each failing seed, and its caller edited the evidence. Most failures in it had one of four causes, each now one rule:

| Cause | Seeds | Rule |
|---|---|---|
| Evidence counted although its node was no authority, or a comparison had settled it | 5088827, 6068756, 6875741, 20403879 | `authority.go` alone decides what counts. An excluded node's rejection does not, nor does a compared block's old record |
| A rejected block got a checksum that one copy matched, so the next verify copied it | 6875741 | The checksum of a rejection matches no readable copy |
| Unknown content replaced an unreadable copy | 6319513 | Any unreadable copy that could be better is awaited |
| Twelve ordered cases said when a write explains a difference, and any record did | 5303761, 5121951, 6176611 | Only the node's last write, a missed one or a lost tail does |

A restore now undoes only the writes before it (5411955, 6411983), and a record orders two tables that disagree (10617066). The rules for a sole node's last
write went with the group log. A test of invariants on random evidence found one more case: a copy that failed its own checksum was presumed good.

One attempt failed. It took a rejected block as reported already, but a crash can come between the rejection and its report.

### Faults outside Decide

| Seed | Cause | Effect | Fault point |
|---|---|---|---|
| 6904543 | A clean stop raised the checkpoint number of a node that had not served | **A rolled-back sole node served** after one restart | `stop-overtakes-witness-checkpoint` |
| 12523227, 14626065 | A flush did not wait for a write that a listed node had lost | **A flushed write had one copy**, and was lost with it | `flush-skips-lost-write` |
| 5536728 | Both nodes lost the first part of a split write before its last part ended | **An acknowledged write lacked a block** | `acknowledge-lost-part` |
| 22012010, 23607982 | Nothing bounded the group log | **Stale files undid a sole node's writes** | `unbounded-group-log` |
| 5508018 | Deleting a volume that only the stored catalog listed stored nothing | The volume returned | `delete-ignores-stored-catalog` |
| 6823963, 12703407 | The superblock, or a page of the mirror, named an offset that only the log's first file had | A sole node needed an operator after the loss of that file | `bound-degraded-log-by-first-file`, `page-names-first-file-offset` |
| 12609281 | Only the first file had an intent mark | An unlisted write looked like a rollback, and was unreadable | `intent-without-mirror` |
| 6563767 | Two transient read errors made the log's mirror win | The node counted as rolled back | now `metadata.ReadErrors` retries |
| 13909722 | A volume grew after a crash in its creation | A false `size-mismatch` | `unfinished-creation-keeps-size` |
| 60993259 | A connection ended just after the secondary had attached its volumes | A panic | `mirror-after-end-of-session` |
| fault campaign | The probes missed a restored image | In sync with old blocks, until verify found them | `merge-ignores-several-damaged-blocks` |

### Errors of the oracle

| Seeds | What it had required, or missed |
|---|---|
| 5740368 | An unflushed write, although the peer had lost power, the primary its store, and a late swap listed the peer |
| 6149061, 14905121, 20403316 | Content that reached a disk unobserved: at a power loss, or during a sync |
| 6528559, 14503972 | No report of an image that a restored catalog lists, or of a write whose record a damaged log has lost. Both reports are true |
| 6681123 | That one `promote --force` covers a volume which the promoted catalog lacks |
| 10634155 | That a node knows an unsynced repair of a restored image to be durable |
| 11409280 | That an excluded node knows its zeros to be valid again, after the block was rejected |
| 12824312, 21004548, 24020055 | That the witness notices a rollback within its window: to a state after the exclusion was stored, of a catalog change, or a second one |
| 20117282, 20213601 | That the copy of a node without a log is used although no record names its content, or although a later write may have been flushed |
| 31017490, 43228241 | A report of a restore that undid earlier damage |
| 80407052 | That a paused peer keeps its copy, although it has received a write of a primary that died |
| 90324480 | That a write is settled 3 s after its end, although a flush had replaced its periodic checkpoint |
| 100450339 | That damage stays repaired, although neither it nor its repair was synced before a power loss |
| 32714901 | That a write which both full disks refused is settled as soon as the status says in-sync |

One hole is known from reading. If a node has served alone, its metadata is then rolled back, and the witness loses its data too, nothing records the exclusion.
The pair then forms from the stale peer, although the rolled-back node knows that it is outdated and its image still holds the degraded writes.
[lost-state.md](lost-state.md) closes it.

## Speed

The profile of `TestRandomFaults` is flat: allocation 17%, the product's JSON 15%, the oracle about 12%. The numbers are CPU times of simultaneous runs
of 120 to 200 seeds with `GOMAXPROCS=1`, twice each, on a loaded machine where equal runs differ by 10 to 20%.

| Change | Result |
|---|---|
| Share equal blocks between both disks and the oracle, and skip the empty bytes of the intent bitmap | 8% less |
| Those, and fewer calls of `GetStatus` in `isInSync` (kept) | 9 to 12% less. The trace hashes of 300 seeds are unchanged |
| `GOGC` 100, 300 or off instead of 800 | 21% more, 3% more, 3 to 15% more |
| Huge pages for the heap, with a ballast against the scavenger | About 8% less, within the noise. Dropped |
| Profile-guided optimization | One run 21% less, one 8% more. Dropped |

## Seeds that did not replay

Log lines had the real time, which made all traces differ. Two seeds in 300 also had different trace hashes. After a failed read, `Examine` left the pooled
buffer's earlier content in place, and an operator's repair stored that in the quarantine. The buffer is now cleared.

## Removing each rule

A script outside the repository made one mutant for each rule (an `if` or `case` that never applies), each operand of `&&` and `||`, each block set in a mask, and each
assignment or call. It covered `internal/recovery`, and the functions of `replica`, `replication` and `logstate` that decide evidence, rejection and quarantine.
All mutants were in one binary. A first pass recorded which runs reach a mutant with a different value (for `Decide`, a different decision), and each
mutant then repeated up to 60 to 400 of those runs. That pass had the directed tests, and 3,000 to 6,000 random seeds.
Such a sample has about one seed of each test. So 27 survivors repeated up to 1,500 more runs, and one of them then failed.

| Package | Mutants at 380fe89 | Failed a history | Mutants at the end | Fail a history | Fail only a unit test | Survive |
|---|---|---|---|---|---|---|
| `recovery` | 264 | 137, and 74 more a unit test | 270 | 221 | 49 | 0 |
| `replica` | 193 | 84 | 209 | 108 | 81 | 20 |
| `replication` (plans and quarantine) | 75 | 36 | 75 | 61 | 11 | 3 |
| `logstate.Describe` | 25 | 10 | 25 | 16 | 9 | 0 |

The first column of results had only 60 runs per mutant, so it understates the old tests. The end is commit ffeae37, two later cases, and the unit tests under [The survivors](#the-survivors). Tests with real processes were not run.

Most survivors had changed a decision, but to one that the oracle also allows. More seeds would not have helped. So a generator made 35,000 short histories of one block, with
exact outcomes. For each survivor it shrank one whose outcome changed, and those, read and given titles, are most of the 85 in `testdata/histories.txt`.

Four conditions of `Decide` were deleted. Two were redundant, and two could only accept more. Most of the 49 that fail only a unit test changed no decision in any
recorded run: among them is all of `decideConflict`. They stay, because several came from failures at one seed in a million, which these runs cannot show to be obsolete.

### Checksum pages were never read

No run reached `LostSum`. With a cache of 4 MiB, no simulated node wrote a page of its checksum files, so damage to those files had no effect.
One seed in ten now has no cache. That found a loss: read errors on the checksum files during a resync rejected intact blocks for good.
Such a block now gets no verdict (`TestUnreadableChecksumsDuringResyncLoseNoBlock`). The oracle gained rule 9. After that, 7,500 seeds without a cache passed.

### The survivors

These 23 are judged by reading to change no result.

| Kind | Mutants |
|---|---|
| Equal on consistent evidence, or implied by another rule (10) | `pendingCount` of the rejection's commit, since -1 acts like 0 and `Start` resets it. `replaceMetadata`: `IsReplaying`, `HasLostRecords`. `Recover`: `needsSnapshot` (twice), `failure == nil`. `CompareNewestWrites`: lost metadata. `Examine`: `sum == Lost`. `planBlock`: `source == Local`. `keepOverwritten`: a link error |
| Speed, memory or a log line (13) | `MarkCertain`'s snapshot, `ResumePayloads`, `IsRolledBack`, `applyMissedGrowth` (three), closing the old table (two), `hashBlocks`' single read, resetting `coversFailedWrite`, `spare`, `holdsZeros`, `IsUncheckedAtOpen` |

For 28 others no history was found, so they got unit tests. The script was lost by then. Each mutant was written again from its
description, with every variant that fits it, and run with `go test -overlay`. The table's counts were adjusted, not measured again.

| Rules | Tests |
|---|---|
| `PreferImage` in `JoinPeer`, `AcceptFile` in `AcceptContent`, `RetainPayloads` (two), `HasRebooted` | `replica/restored_image_test.go` |
| The sync of `appendDurably` before other entries, `Examine`'s `coversFailedWrite`, `hasFailedWrite` and `hasUnsynced` after a failure | `replica/sync_failure_test.go` |
| The failure of `Recover`'s commit, an offline image of format 1 (three), the read error in `wasNeverCreated` | `replica/open_failure_test.go` |
| Adoption (four), `HasServedAlone` only until the readmission (two), dropping settled versions and sets (two), `Refer` leaves the tables, `IsLastAttempt` | `replication/plan_test.go` |
| A repair at the quarantine's size limit. Also `IsOutdated` in `checkLink`, which the counts omit | `replication/reconcile_test.go` |
| Two conditions of `Describe` for a completed write in a marked region | `logstate/marked_region_test.go` |
| `Outcome == Unacknowledged` in `isOptional`, which matters only if a table contradicts its log | `recovery/required_test.go` |

Two of these rules need a fault that the simulated disk lacks: a failed sync that leaves its writes in the cache, and an error when the size of a file is read.
The unit tests wrap the file instead.
