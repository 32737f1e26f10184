# L89: after the upgrade from 0.2.1, a read error let an older copy replace a flushed write

**Found by** a model that tested the fix of L70, which had caused it. **State:** see the last paragraph. Until 0.5.0: fixed.

**How it showed.** A sole node of 0.2.1 acknowledged a write, and got the runbook's SIGKILL. The block was then unreadable for 12 s. The excluded peer's older copy replaced it, and was served.

**Cause.** L70's fix repaired an unreadable block of a marked region from an excluded peer whose copy matched the last stored checksum. That copy matches precisely when it has missed the last write.

**Fix.** An excluded node is no source there. The block is reported as `read-error`, and neither copy is overwritten. Once it is readable, the sole node's content stands, as `unverified`, and the peer's bytes are kept.

**No automatic repair is possible.** Format 1 stores its checksums and dirty blocks lazily. After a SIGKILL, these two histories leave the same files, the same marked region and the same unreadable block:

| History | Right answer |
|---|---|
| The guest wrote another block of the region. This one is a bad sector | The peer's copy |
| The guest wrote this block, and flushed. The read error ends later | Not the peer's copy |

L70's script has the first history as its variant `bad-sector`, and requires the peer's copy. It fails again with this fix, as it did before the upgrade was changed. I chose the answer that loses nothing in either history.

**Cost.** Such a bad sector needs `repair --accept-loss`. A clean stop of 0.2.1 avoids the case.

**Test.** Two cases of `TestDecideOnEvidenceOfEarlierFormats`; I saw the first fail without the fix. My first attempt lacked the second, and the finder's script then found the readable block rejected. It passes now.

**Expected failure.** `L89-bad-sector-after-upgrade.py` gets EIO for the bad sector. After a clean stop it is repaired.

**Independent review: the argument holds.** Format 1 stores nothing for each write to a marked region, and an image's change time names no block. The pair refuses in both histories, and loses neither copy.
`TestOperatorRepairsBadSectorOfFormat1FromIntactCopy` and `TestUnreadableWriteOfFormat1OutlastsFailover` run one history each on a frozen archive, and replace the variant `bad-sector`.

**Closed in 0.5.0.** The daemon reads only format 5, and [the converter](../../docs/internals/format.md) refuses a killed node's directory, and then one with blocks that its release has left without a checksum. The earlier release resyncs first, or the operator converts with `--allow-unresolved` and names the good copy. `TestOperatorRepairsBadSectorOfFormat1FromIntactCopy` in test/upgrade has the history with those commands.
