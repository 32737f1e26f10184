# S12: secondary lost after outage

**Found by** a model that tested an earlier release. **State:** see the last paragraph. Until 0.5.0: open. Two fixes were examined, and neither was built.

**How it shows.** After an outage of both nodes, the secondary dies again during the resync. The primary does not serve.

**Cause,** from reading the code. Until the resync ends, the rebooted primary does not know that it has every acknowledged write.

**What it cannot know.** A log has a durable record of each write, but not always of its end. Let the primary's image lack the content of such a record:

| History | The secondary holds | The right answer |
|---|---|---|
| Both nodes completed the write, and the guest saw it succeed. The primary's disk cache lost it | The write, which the resync would copy | Wait |
| The power failed before either node had applied it | The old content | Serve |

The primary's log, image and the peer's summary can be equal in both. Only the comparison of that block tells them apart.

**Examined.** Serving as soon as both nodes have connected would drop, in the first history, an acknowledged write that a disk still holds, and accept torn blocks of which the peer has a good copy. That trades safety for availability.
Serving if the primary's image holds the newest record of every listed block is safe, unless its first log file is stale too. It would pass the finder's script, whose guest is idle at the outage. But it needs a new way to become up to date,
and an outage under load nearly always leaves a record that was never applied.

**Test.** The expected failure `S12-secondary-lost-after-outage.py` in `test/knownbugs/scripts`.

**Narrower in 0.5.0, and still open.** A listed node holds every acknowledged write after a power loss, so an outage no longer causes a long resync. The old script passed for that reason alone, and the bug was taken for closed.
But a rebooted node may not exclude its peer until the resync of the open records has ended. That takes a few disk operations, even if there are none. The script now leaves a write open and slows the secondary's disk, and the primary again does not serve.
`TestPairRecoversWhenSecondaryDiesAgainAfterOutage` in test/recovery shows that it serves alone after that resync, and that no write is lost in either case.

**Closed as a stated wait,** and not fixed. The rebooted primary is in the state that it would have if the peer had never returned, and the table above shows why it cannot choose. [The guarantees](../../docs/reference/guarantees.md) list the wait. The script is removed.

**Open.** A stated wait is not a fix.

**Expected failure in 0.6.0:** `S12-secondary-lost-after-outage.py` in test/knownbugs.
