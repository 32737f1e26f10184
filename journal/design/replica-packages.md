# Splitting the replica

## Problem

The two accepted cases were meant to leave `internal/replica` with fewer inputs, rules and lines than at cb9df79. It grew by 39% instead,
because the payload log, the image check, verify's screen and the early commit were all added to the one type `Replica`.

## Result

**The package is smaller than at cb9df79, but only because code has moved. All six packages together are larger, and the inputs are not fewer.**

| Without tests | cb9df79 | Before (19e5f6b) | After (f514d18) | After, with the five new packages |
|---|---|---|---|---|
| Lines | 2,777 | 3,860 | 2,215 | 4,259 |
| Lines of declarations, without comments, imports and blank lines | 2,017 | 2,782 | 1,515 | 2,941 |
| Rules: `if` statements and `case` clauses | 254 | 342 | 183 | 344 |
| Fields of `Replica` | 30 | 33 | 31 | |
| Methods of `Replica` | 99 | 130 | 108 | |
| Inputs: its exported methods + exported fields + fields of `Options` | 50 + 5 + 8 | 62 + 8 + 9 | 61 + 8 + 9 | |

Of the 3,860 lines, compared without case and white space, 2,030 stayed, 1,315 moved unchanged, and 515 were deleted or rewritten. 914 are new or rewritten.
Other packages lost 36 lines.

| Package | Lines | Owns |
|---|---|---|
| `logstate` | 840 | The records and versions, which are now private |
| `payload` | 579 | Pending payloads, their write-back and their replay |
| `imagecheck` | 346 | The change token, the mismatched blocks, and each comparison of an image with its metadata |
| `statefile` | 156 | The state file's encoding, and the conversion of format 1 |
| `datamap` | 123 | The data map. `wire` no longer imports `replica` |

Deleted as duplicates: the catalog's copies of two enumerations with their translation tables, and second copies of the walk over a volume's data maps, of the listing of holes,
of the walk over versions, of the search for a record's checksum, and of the durable marking of a volume. The tests that need a simulated disk stay in `replica`.

The simulator's trace hash covers the order of all events and every byte written. For 200 seeds of `TestRandomFaults`, each of the three moves left at least 197 hashes unchanged.
The other seeds (80, 125 and 142) also vary between runs of the earlier program.

## Rules that stay although no test needs them

Each of these was disabled by itself, and the package's tests and 600 seeds of `TestRandomFaults` still passed. None was deleted, because earlier faults took millions of seeds to appear.

1. The end of a merge keeps the blocks of interrupted writes dirty.
2. A lost repair does not count as a lost write.
3. A reboot without unresolved blocks resets the count of mismatches.
4. A completed write outranks the earlier versions of its blocks before its sync.
5. A forced promotion of a volume that is both outdated and restored adds its blocks to the set `Accepted`.
6. An examination waits for a running sync that covers a failed write.
7. An examination syncs again after a failed sync.

## A fault found by reading

After a loss of a volume's metadata, no checksum names a pending payload. If the image could not take it either, as on a full disk, the data map listed its block as a hole,
which scans skip and block status reports as zeros. The map now includes pending payloads.
