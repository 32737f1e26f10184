# O103: two wrong statements about an `undecided` range without checksums

**Found by** a model that checked the remaining promises. **State:** fixed.

**How it showed.** The runbook said that guests read the primary's copy, but they got EIO. A read while the peer was away added `no-good-copy`, which outlasted the peer's return and told the operator that the content was lost.

**Cause.** The runbook described only copies that match their own checksums. Only a repaired or accepted report superseded an unrepaired one.

**Fix.** The reads still fail: without a checksum the primary's copy may be the damaged one. The runbook and the table of causes now say so.
An `undecided` report supersedes an earlier `no-good-copy`, in either order of arrival, and the recheck at the peer's return makes one.

**Test.** `TestUndecidedSupersedesOnlyEarlierNoGoodCopy`.
