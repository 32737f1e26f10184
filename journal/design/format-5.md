# Format 5: one log for each node

## Problem

In format 4 a write passes a volatile tail, a per-volume log, a group log, intent marks and sometimes a payload log. An acknowledged
write may exist only in a cache, so a block has several permitted versions, and trust in a replica is 48 booleans. That caused the
remaining recovery bugs, and a write costs 58 + 35 µs of CPU. Format 5 has one rule: **an acknowledged write is durable on every
current replica of a listed node.** A block then has one expected checksum, or one open record with two.

## Files

| File under `metadata/` | Package | Content | Written |
|---|---|---|---|
| `log`, `log.mirror` | `wal` | A ring of batches of opaque entries, for all volumes. Only a sole node writes the mirror | With each write |
| `volumes/ID.checkpoint`, `.mirror` | `volumestate` | The header, the dirty, bad and changed sets, and the checksum table's summary | By each checkpoint, as a delta |
| `volumes/ID.checksums`, `.mirror` | `checksum` | The table's pages, as in format 4 | Under memory pressure |
| `superblock`, `catalog`, `reports/`, `quarantine/` | | As in format 4 | |

A replica is its image, its latest checkpoint, and its entries from `Header.ReplayOffset` on. The header also has the log's position at that
checkpoint. If the log does not contain both, one of the two is lost or old, and the replica is `RolledBack`.

## Entries

Package `replica` encodes them. Each has a kind, flags, a volume ID, a write position, a block range and `PeerPosition`.

| Kind | Meaning | Effect of a replay |
|---|---|---|
| `record` | A write is about to change the blocks to these checksums. Without checksums, to zeros. The flag `adopted` marks one from the peer's log | Opens the blocks. An earlier open record of a block ends, and its checksum goes to the table |
| `close` | Every replicating node has the writes in a range of positions. With the flag `dirty`, only this one has | The table takes their checksums, and `bad` ends |
| `settlement` | A record that is closed from the start: a decision of table B, a repair or a resync's copy. Flags `bad` and `dirty` | The same, and the blocks' earlier records end |
| `clean` | The peer has these blocks | They leave the dirty set |
| `hole` | The blocks are holes on both nodes | A missing checksum becomes that of zeros |
| `advance` | The peer has reached a position without a write | Raises the position |
| `own series`, `shared series` | Service alone, or a connection, starts a series of positions | The same, and sets or clears `OwnSeriesStart` |
| `dirty`, `finish` | An adoption starts; guests may use the volume | The blocks become dirty; the stage changes |

**The table is table B's previous checksum E.** It never has the checksum of a block's newest open record, so no write looks E up, and no
record stores it. The table takes a checksum when the record is closed in memory, which may precede the close entry. After a power loss
in between, E equals N, and every replicating node has the write. That only turns row 2 into row 4, for a damaged copy.

**A write position is one 64-bit counter for each volume.** Each connection, and each start of service alone, continues 2^20 above the
highest position that either node knows, which exceeds the requests in flight. A term and a connection count would add nothing:
positions of two nodes are compared only while both are listed. Each node appends a volume's records in the order of their positions.

## Closed records are not kept

The first plan kept every unretired record for adoption, and retired a record only once both nodes had closed it. At 100,000 writes/s
that is 500,000 records to hold and to exchange at a connection, and a checkpoint protocol between the nodes. Instead:

- A record is closed only when the peer has it. So each replica stores `PeerPosition`, the highest write position that the peer is known to hold
  durably. Every entry carries it, and a connection stores it before recovery writes anything.
- **A peer whose position is below that is rolled back.** Otherwise it has every record that this node has closed, and adopts only open ones.
- A node that has no open record for a block has closed all that the other has, and its table holds the result.
- A sole node marks a block dirty when it closes the record. So a resync compares both dirty sets and both nodes' open records.

One number for each volume proved weaker than it looked: [the review](review-of-format-5.md) found three restores that it missed. So these rules hold too:

- Every replica's position is checked, whatever its condition. Clearing a dirty mark, or settling an open record, first raises `PeerPosition`.
- Service alone raises the position, which would hide a restore. The peer's knowledge is therefore compared with the position before `OwnSeriesStart`.
- The run directory has each `PeerPosition` too, so a node that loses its own data still exposes its peer's restore.

The recovery model has neither these fields nor a second block. Only the simulator checks them.

A checkpoint is then local, and needs no message. A payload record is closed before the peer has it, so it is kept, offered for adoption
and stored by checkpoints like an open one until the peer confirms it.

## Checkpoints

When half of the ring is unretired, at a start and at a clean stop, `replica.Store` has each replica store its state, **with its open and pending
records.** `ReplayOffset` is the log's durable end at that instant, and the log is then retired up to the lowest offset. A replay of entries that the
state already covers is harmless. A checkpoint waits for neither the ring nor the image. A replica's condition changes only by a checkpoint.

| Rejected | Why |
|---|---|
| A marker entry for each checkpoint, from which a replay starts | A crash with a full ring leaves no room for the next marker |
| Appending old open records again, with `ReplayOffset` at the oldest. This was built first | It deadlocked in the simulator, with 40 volumes, a ring of 256 KiB and a stalled image: close entries used up the last quarter while an old record pinned the start. Its guards took 60 more lines |

The state has 32 KiB for those records. More need free space, and on a full disk the checkpoint fails until enough writes have ended.

## Who owns what

| State | Event loop |
|---|---|
| The ring, the batches in flight, the list of replicas and the checkpoint task | The log's |
| The batch that is being filled | Any, under a spin lock: a volume appends without a change of loop |
| A replica's pending records, open blocks, sets, table and image | The volume's |
| Membership, the catalog, the session, publications at the witness | The control loop |

## A write

| Step | Primary | Secondary |
|---|---|---|
| 1 | Locks the blocks, computes the checksums, `Append`, sends `Write` | `Append` when the header arrives |
| 2 | `Apply`: one durable image write once the record is durable | The same, once the data has arrived. Replies `Done` |
| 3 | With both done: `CloseRecord`, acknowledges, unlocks. Alone, it first waits for `Sync` | `CloseThrough` the position that a later frame's header names, or a `Close` frame within 10 ms |

That is two callbacks on each node, and no allocation. A flush waits on the primary until the earlier writes are done on both nodes, which is also
the barrier for later writes. Both nodes then `Sync` their close entries. The secondary needs no flush order of its own.
A write that fails, or whose link ends, stays open: `Abandon`. It is repeated under a new position, or table B decides it.
If it fails only on the primary, an `Abandon` frame keeps the secondary from closing it with the later ones.

**A sole node's flush or FUA write waits for the witness without a lock,** so only that request is late. `degraded_flush = "local"` skips the wait, for a distant witness.
One publication serves all waiting volumes.

**After a forced promotion, a block without a good copy loses its checksum** if the discarded copy may match it. Otherwise the discarded bytes would repair the promoted node once their node is listed.

## Replica

| Methods | Job |
|---|---|
| `Store.Open`, `Start`, `Checkpoint`, `SetMirrored`, `GetLogPosition`, `Close` | The node's log |
| `Create`, `Open`, `Resize`, `Checkpoint`, `Close` | Life cycle. `Open` syncs the image and replays the log in memory |
| `HasRoom`, `MakeRoom`, `Append`, `Write.Apply`, `CloseRecord`, `CloseThrough`, `Abandon`, `Sync` | Guests' writes |
| `StartRead`, `Examine`, `Screen`, `MapData` | Reads. `Examine` gives the input of tables B and C |
| `Settle` | Executes a decision: writes the image durably if it must change, and then appends a settlement |
| `GetSummary`, `Adopt`, `Advance` | A connection: positions, condition, open records and the dirty set; adoption; a new series |
| `GetSets`, `ClearDirty`, `SetCondition` | A resync's progress |
| `Image` | A type of its own: opening, allocation, unchecked reads, slow sectors |

Table B settles the target first and the source second, so both have the bytes before either closes. Any condition but `Current` makes the whole volume dirty,
except `Outdated`, whose differences the peer's dirty set has.

## Room for what follows

| Feature | Where it goes |
|---|---|
| Payloads | Built differently: see [the payload path](payload-path.md) |
| The witness's position | `Store.GetLogPosition` after `Sync`. It includes the run's ID |
| Tokens and save IDs | One opaque `block.AttachmentValue` with its position in the header and the summary, and an entry kind for it. The higher position wins an adoption. A claim needs no entry that spans volumes, since the claimant repeats it |
| Backups | An entry kind that starts a set, and `State.Changed`, which closes and settlements mark |
| One degraded volume | `Outdated` in its own header, and a header field for the peer's condition. The close entry's flag `dirty` is already per volume |
| Erasing a deleted volume | A checkpoint, and `wal.Log.EraseRetired` |
| 200 volumes at 100,000 writes/s | An entry of a 4 KiB write has under 50 bytes. A checkpoint costs two writes for each volume. If one ring is the limit, a `Store` per shard needs only a header field |

A reader refuses an unknown entry kind or flag.

## Cost

`go test -run '^$' -bench Write ./internal/storage/replica` measures a replica and the log without system calls: a record, a batch of its
own, the image write, the close entry, the table, and a share of the checkpoints. On a busy 32-vCPU AMD EPYC VM, one run gave 1.6 µs for each write
with 1 volume, 1.5 with 40 and 1.8 with 200, and no allocation.

A volume whose checksums are all lost is bad, holes included, so every scan walks all of it in jobs of 128 KiB. That is correct, but slow for a large sparse volume.
