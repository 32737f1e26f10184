# L271: A repair overwrites the last intact copy after restores on both nodes

**Found by** the random simulation, in 3,840 seeds with `-min-storage-faults 3` on 097ac22f. **State:** see the last paragraph.

## Seed 910011129

1. Node a appends the record of a write to block 2, and crashes. Node b has a backup from that instant.
2. Node b takes over and writes the block. It loses power, its metadata is restored, and the witness is emptied.
3. Node a's image is restored, so its block holds zeros.
4. Both are listed again. Node b adopts the record. No copy matches either checksum, so row 4 of table B takes a's bytes, keeps b's, and reports `unverified`.

**Proof that no rule can do better.** After step 2, no log, state, run directory or witness knows that b has served. The state is: both listed, an open record that only a has logged,
and two copies that match neither E nor N. This history of class 1 leaves the same state: a's write is torn by a power loss, and b's copy is damaged. A tear can give zeros, if E and N each hold some.
That history requires the block to be served without an operator, from a, since the write never touched b. Step 2 is the third assumption of `docs/guarantees.md`, and step 3 the first.
Both state this outcome, and b's bytes are in the quarantine.

**The oracle's error.** It took the interrupted write as closed by b's later one, although a had never learned of that. It now reopens the writes that were open at an exclusion which the pair has forgotten.
The history "A write that no log knows is kept when the peer's record passes damage as a tear" fails without that, and requires the report and the kept bytes.

## The other seeds

| Seed | Finding |
|---|---|
| 910002201 | The report was true. An unanswered write was torn on a, and b could not read its log at its start, so its copy proved nothing. The oracle now allows that cause, and no further content |
| 910008926 | A read error on a sole node left a block dirty that no guest had written, so the resync did not keep the target's damage. That is the second row of [S270](S270-failing-seeds-of-format-5.md) |
| 910004024, 910004506, 910006917, 910010418 | Waits and a failed read, of the kinds in S270 |

## FUA

S270 noted that a FUA write left its record open for 10 ms. Damage to both copies then passed as a tear, and a lost write on both as an interrupted one, although the guest had asked for a flush's promise.
A FUA write is now a write and a flush. The fault point is `fua-without-flush`.

**Open.** The oracle now accepts this history, but an acknowledged write still ends only in the quarantine. It has the cause of [K11](K11-wrong-bytes-served-as-unverified.md).

**Expected failure in 0.6.0:** `TestExpectedFailureL271` in test/simulation.
