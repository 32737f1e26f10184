# A witness that is rolled back

## Problem

Node X excludes node Y, which is cut off, paused or stopped, and so keeps the in-sync record of term t. The witness is then
restored to term t. Y reads its own record there, excludes X, and serves old data beside it. Release 0.1.0 only forbade the restore.

`TestRandomFaults` now restores a backup and isolates nodes in one run of five. With the rules below disabled, 5 of seeds 1 to 5,000
failed (two stale reads, two lost writes, one pair that never recovered), and so did all 40 runs of the three scenarios in
`test/simulation/one_writer_witness_test.go` that require a refusal. With the rules, none did.

## What cannot be done

Take a backup that holds everything which Y has ever read, and let X be silent. Y and the witness then have exactly the state
that they would have if X had died during a witness outage, and in that case Y must take over. So a complete fix has to give up
either that takeover, or X's right to serve without the witness. The rest narrows the two conditions.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| A node serves alone only under a lease from the witness | Complete, with a grace period. Rejected: a witness outage would stop every degraded pair |
| No exclusion after a witness restart until the peers have met again | Complete for backups, and not for memory snapshots. Rejected: a node that dies during a witness outage would always need an operator |
| The witness detects its own restore, by inode numbers or a clock jump | Rejected: a block-level snapshot keeps the inodes, and an existing etcd cluster runs none of this code |
| Compare etcd's revision | Rejected: other pairs advance it, so a restored witness soon passes what an absent node remembers |
| Compare the published checkpoints | Rejected: an idle pair publishes none, and a late write lowers them without any rollback |
| A no-op swap every few seconds, so that the term exposes a backup | Sound, but the term would no longer mean a change of membership, and each swap voids a seal |
| **Compare the versions of the two status keys** | Chosen. Nodes already write them every 5 s, only this pair advances them, and they never fall. No write is added: the counts are stored with the next checkpoint or swap. The swap is conditional on them too |
| **The sole in-sync node rewrites an old record** | Chosen. No other node can have changed its record, provided that it has not restarted (its disk could be old) and has no rejoin pending |
| **A grace period on the node** | Chosen over one at the witness, since it also covers an existing cluster. It starts only after a start, a pause or an outage, and the peer's next heartbeat ends it, so an ordinary failover does not wait. It costs 3 s when a node fails during a witness outage |
| **A sole in-sync node that sees another primary marks itself diverged** | Chosen, so that a fork inside the window discards no write unreported |

Lower counts do not say whether an exclusion was lost, so the node asks its peer. A heartbeat that echoes a later message proves that
the peer was still in the session after the detection. The secondary had no such echo, and now gets one. A primary of release 0.1.0 sends
none, so its secondary is confirmed only by its next resync. A higher term then invalidates any other backup.

## Second reading: the delayed swap of seed 59983

In that seed, a swap that recreated the record of an emptied witness was delayed, and landed after a second emptying. Commit c63b00a made the
simulated witness drop its delayed writes when it is emptied, because real servers are replaced.

**Verdict: that loosened the test.** The argument holds for a request that a server has accepted: it is in that server's log or memory.
But the simulator's late commit also stands for a request that has not left its client. `Client.Swap` starts its timeout only when it
is called, so a node that is paused after deciding can send the swap arbitrarily late, and "the record does not exist" is true of every
emptied witness. A memory snapshot or a proxy also keeps a request.

Delayed writes again survive an emptying or a restore. In the product, a node that adopts a recreated in-sync record needs a lease or its
peer's confirmation before it swaps (`TestLateRestoreAfterSecondEmptyingIsNoPermission`). A paused primary confirms nothing. If a request
survives although the pair has confirmed its record, it is a rollback like any other, with the same window.

## After the change

Seeds 20,001 to 50,000 of `TestRandomFaults` passed, with restores and surviving delayed writes. Seed 10180 had shown an error in the
checker: a restore erased a handover that no node had seen, the term was used again, and the guests looked for the first primary of that term.
The checker now follows the latest record of the highest term. A pair of one node of release 0.1.0 and one new node went through an emptied
witness, a failover, an upgrade and a downgrade under load, once, without an error.

## Swaps that outlive a loss

Seed 1250271 of `TestRandomFaults` showed a primary that mirrored without syncing while the record listed it alone. A node forgot its pending
exclusion when the witness was emptied, so that the nodes could connect and restore the record. The seed lost nothing, but a scripted form
(`TestLostExclusionThatReturnsLosesNoWrite`) gave stale reads, and pairs whose only listed node had become a resync target. It needs no delayed
request: the exclusion's reply is lost, the witness is emptied, and then its last backup is restored.

| Option | Verdict |
|---|---|
| Sync each write until the term rises | Not built. It covers only the primary's own exclusion, and not a secondary's takeover |
| Keep the swap pending, and let the greetings confirm the record | Not built. The no-op that follows voids a seal before the nodes have chosen a source |
| Send the pending swap itself as the restoration | Not built. A late copy would name a sole node after a second emptying |
| Connect and resync as usual, but serve nothing | Not built. The swap can return while its node is a resync target, and then no node may serve |
| **A session that changes no disk, and ends with the new term** | Chosen: the swap becomes `Lost`, and the plan `AwaitsNewTerm` |

`TestRandomWitnessLosses` was added to reach such states often. Its first form only emptied the witness, and passed 20,000 seeds without the fix.
Once it also undid the emptying, 11 of 15,000 seeds failed without the fix and none with it.

**That fix was not enough.** On 24 machines it failed 8 of 240,000 seeds of the new test, and 10 seeds of `TestRandomFaults`, which was stopped
before it had finished 1.9 million. Three of those were [verify reports](simulator.md). The other 15 had two causes:

| Cause | Example | Change |
|---|---|---|
| A restoration has the term t+101, but after a timeout the nodes went on with t+1. Landing after a second emptying, it outranked an exclusion | Seed 5176105 of the new test: a stale read | A node stores that term before it sends the swap, or when it detects a loss, and its later swaps are higher. A lower record from the peer makes the swap `Lost` |
| A node that read the emptied witness took its counts of 0 as the new minimum, so a backup of any age then passed | Seed 4473507: two writers | The minimum falls only when the witness shows the node's own record |

Six of the 15 lost nothing: the checker followed a restoration that no node had stored. The first change removes that state, so the checker was left as it is.

**The higher terms caused a new fault.** The same test then failed in about 30 of 700,000 seeds, three of them with a wrong record. A swap that skipped
the restoration's term could itself be lost, and then outranked the next restoration. So each loss that follows a swap raises that term again, and a node does not
count as in sync below it. After that, 1,710,000 seeds of this test passed. The cost: a sole node that crashes between
restoring its record and storing that now needs its peer or a forced promotion.

Seed 1253674 was the checker's error. A sync failed and dropped a write just before its acknowledgement, and the injector forgot the bad disk
before the node could see the error. The checker now excuses one disk if a sync of that image failed during the write, unless its node is the sole one.
