# Design review

Three reviews, each by a reader who wrote none of the code: of 0.2.0, of 0.1.0 and, at the end, of 0.2.1.

## Release 0.2.0

It read the changes to the product and its fault tests since 14ccbf7, and ran the searches for duplicates, dead code, names and
upward imports on the whole tree. It timed nothing. One pair on one machine went through an upgrade, a downgrade and an upgrade
in the other order, under a light load, without an I/O error and with identical copies.

### Faults

| Finding | Change |
|---|---|
| After a fork through a restored witness, a losing node that had crashed knew its own writes only as suspect blocks. The source ignores those, so after `rejoin --discard-local-writes` the pair counted as in sync with different copies | The command first stores the suspect blocks as dirty (`discard-keeps-suspect-writes`) |
| A losing node that restarted before it saw the fork was resynced without a report, with the same result | A peer whose tenure is no later than the term that excluded it proves a fork, however old the disk is (`restart-hides-fork`) |
| If `io_submit` refused a sync, the disk counted as failed, although no sync had run | A refused request runs on a thread, as in 0.1.0 |
| Three hung files took every AIO slot, so files on healthy disks waited too | The last 24 slots go only to files that hold none |

Seeds 100,001 to 115,000 of `TestRandomFaults` passed after the first two changes. No fault was found in the held reads, the probes of
recent blocks, the scan throttle or the lanes.

### Second reading of changed fault tests

| Change | Verdict |
|---|---|
| The simulator's `OnSwap` ignores a swap below the highest term (seed 10180) | **As strict.** The record only says which disk need not hold a write. A node that serves under a lower term is still checked against the disk of the highest term's primary, and fails |
| `forced-terms-collide` moved to a unit test | **Looser, and restored.** The new fork check hid the fault once the witness was back, so no scenario depended on the order of forced terms. `TestTwoForcedPromotionsAreResolvedWithoutWitness` does, and catches it |
| `TestFailedSyncFailsThoseQueuedAndIsNotRetried` injects its error into the AIO path | **Looser, and restored.** A sync on a thread now passes the code that retries after `ENOSPC`, and nothing tested its exemption. The test runs on both paths |
| The throttle's unit test was rewritten | **Looser, and restored.** It no longer checked that an idle pair runs at full speed (`scans-yield-without-guests`). `TestResyncYieldsToGuestsFromItsStart` also timed verify's reads on some seeds |
| The simulated witness keeps delayed writes, and random faults restore it | Stricter |
| `test/e2e` uses `test/pairtest` | As strict. The timeouts and loads are the same, and the wait for an in-sync pair has both harnesses' conditions |
| The burst test of the spin policy allows 30 periods for the second worker to end, up from 20 | It follows the new sizing rule, and is no fault test |

`TestOldDiskIsExposedByPeer` failed on 3 of 1,100 seeds. In each trace, only one checkpoint fell into the 3 s between the write and the
power loss. The node found and logged its old disk, and every block was compared. But the write was still in doubt, where a current disk
may lack it too, so it was copied without a report. That is no unreported divergence, and the test's expectation was wrong. It now requires
the full comparison after 3 s, and `TestOldDiskIsReported` requires the report after two checkpoints. Both passed 1,200 seeds.

### Structure

| Finding | Change |
|---|---|
| `pair/volumes.go` also applied catalogs | `catalog.go` |
| `socket.Conn.Push` only wrapped `Flush`, and the ballast had a redundant `KeepAlive` | Removed |
| The table of layers lacked two packages, and `node` imported `importer` and `version` from the row above | Both import only lower rows, so the table was wrong |
| `minBlindPeriod` | `minUnobservedPeriod` |

The new code repeats only import lists, and has no dead function and no tuning switch. Of 28 variants of a `node.toml` (encodings,
line ends, quoting), none was misread, and each rejection names its line or key.

### Left, and why

| Finding | Reason |
|---|---|
| Damage to two recently written blocks of a named image looks like a restore at the next start | The node then waits for its peer or an operator, which loses nothing |
| `volume delete` fails on a full data directory, since it stores the catalog before it frees the image | The order makes a deletion atomic. A reserve file would need its own fault tests. Freeing any other space is the way out |
| A fork is missed if the losing node has restarted, and the winner became primary at a later term than the loser's | An old disk sees the same records, and must rejoin without an operator |

## Release 0.1.0

A reader who wrote none of the code followed a write from `replication/device.go` to both disks, read most of
`internal/pair` and the servers of both front ends, and searched the whole tree for duplicates, dead code and names. The
other packages were searched, and not read. No check, bound or expectation changed.

### What held

- The write path reads in the order of the package comment in `replication/volume.go`.
- Imports point one way: `node`, `pair`, `scan`, `replication`, and then `ordering`, `store`, `metadata` and `wire`. The front ends
  reach a volume only through `block.Device`.
- `deadcode -test ./...` lists only `test/campaign/powerloss`, which a build overlay calls.
- No tuning switch is left in the node's environment variables.

### Changed

| Finding | Change |
|---|---|
| `replication/{primary,secondary,apply,lifecycle}.go` each had a second job | New files `scan_request.go`, `syncer.go` and `persist.go` |
| So had `pair/{verify,establish,operate,checkpoint}.go` | New files `compare.go`, `procedure.go`, `status.go` and `housekeeping.go` |
| `ordering` and the guest client each had a FIFO queue | `internal/fifo` |
| A local sync was spelled out three times, and the abort before a resync twice | `Volume.syncImage`, `Pair.abortAndBeginResync` |
| vhost-user limited its warnings with a mutex and a timestamp | `rate.Sometimes`, as in NBD and the transport |
| Two test fixtures each had a log buffer | `internal/logtest` |
| Metaphors and vague names, such as `oweRotations`, `giveUp` and `number` | `scheduleRotations`, `markBothLost`, `assignSequence` |
| Tests cited numbered properties and scenarios that the repository does not list | Named in words |
| `go.mod` marked every module indirect, and had an unused one | Tidied |

### Left, and why

| Finding | Reason |
|---|---|
| `store` and `replication` each have a syncer | The first serializes `fdatasync` on any file, since Linux reports an error once. The second skips needless syncs and decides what a failure means for the volume; the simulator runs it without the first |
| NBD and vhost-user have separate servers | They share `socket` and `block`. One has many clients, and the other one front end with a tenure |
| The guest client repeats the protocols' constants | It tests the servers, and a shared wrong constant would pass |
| `socket.queue` and `store.requestList` are queues too | One holds bytes in pooled segments, and the other is an intrusive list |
| `test/pairtest` and `test/campaign` each start a pair | The campaign puts proxies between its processes. `test/e2e` had a third harness, and now uses `test/pairtest` |
| `metadata` and `wire` import `admin` for its types | It has no cycle, but a change to `admin.VolumeSpec` changes the stored catalog. `test/format` guards that |
| `Volume` and `Pair` each have many fields | Each belongs to one event loop. Dividing them is a redesign |
| The superblock's key `owes_term` keeps its name | The on-disk format is frozen |

## Release 0.2.1

It read the changes to the product and its fault tests from df235e5 to 826424b, and c75adf7. It ran directed simulations of restored
images, and the simulator's planted faults at 330a920, which were all caught. Mixed pairs were checked only by reading.

### Faults

| Finding | Change |
|---|---|
| Read errors on two probes at start-up marked an intact sole disk as old, until `promote --force` | Unreadable probes only cause a comparison (8478ba0) |
| After both nodes crash, a restored secondary can become the source and lose a flushed write. Its backup may have any age, if it lacks only the last two checkpoints' writes. 0.2.0 chose the primary | None: the probes cannot tell a later write from a restore. `docs/format.md` said "about 8 s old", and is corrected |
| A sole primary that crashes before it stores its own restoration of the record adopts that as a lost swap | None: it waits for its peer or an operator, which loses nothing. Found by reading |

### Second reading of changed fault tests

| Change | Verdict |
|---|---|
| `checkAcknowledgement` excuses a disk whose sync failed after the write started (seed 1253674) | **Looser, and justified.** It extends the excuse of `hasBadDisk` to writes in flight when the fault ends. The other disk and a sole node are still checked |
| `TestFailedDeletionReachesPeer` injects `EIO` | As strict. `ENOSPC` no longer fails a deletion, and three new tests cover it |
| `TestRecordIsRestoredOnlyUnderLease`, `TestPrevailingForcedPromotionIsNotDiverged` | As strict. They store the restoration's term first, and the former checks the lease again after that |
| `TestOnlyLaterEchoConfirmsRecord` expects a term above the restoration's, and no problems only after that swap | As strict. An unstored term now also explains its `NoAction`, but the listed problem still proves that the record is unconfirmed |
| Campaign and history (353e8e8, 93525a5) | Stricter: images are checked before verify can repair them, and a report must match node, cause and block. A campaign with one volume no longer has a sparse one |
| 23a32d2 omitted six fault kinds from the campaign's test | Looser, and restored by b0beba8 |
| The command's free-space cases moved to `test/e2e` | Stricter: both nodes and real file systems. They now need root |
| `TestReadErrorsAtStartDoNotMakeSoleDiskOld` allows `no-good-copy` | Justified: it injects read errors into the only copy. No other scenario allows more than before |

### Structure, not changed

- `replication/sample.go` has two jobs, replaced images and restored ones, and `evidence.go` uses "sample" for a third thing.
- A witness loss is tracked in `Pending`, `IsUnconfirmed`, `RestoredTerm`, `requiredCounts` and `mayHaveSwapped`. Their invariants are spread over three files.
- `Pair.failDisk` and `Volume.failDisk` both classify a full disk, and `ErrDiskFull` repeats the text of `ENOSPC` but must not match it.
- `transport` imports `socket` for `Segment`, and `wire.Probe` is an alias of `metadata.Probe`. Both point downward, but the stored probes now define a wire format too.
- The choice of the source after both nodes crash with a restored image has simulator tests, but no kind of fault in the campaign.
