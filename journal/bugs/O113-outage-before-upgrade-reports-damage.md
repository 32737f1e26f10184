# O113: an outage just before the upgrade reported a healthy disk as damaged

**Found by** a model that tested the operator's tools. **State:** fixed.

**How it showed.** Both nodes of 0.3.0 lost power while an unanswered write had reached one image, and no log. The current release reported `checksum-mismatch` for that node. No data was lost.

**Cause.** Earlier formats changed the image before the record was durable. Recovery allowed for that if neither copy was good, but not if one was.

**Fix.** In a region that an earlier format had marked on both nodes, an overwritten copy that matches no checksum is reported as `unverified`, without a damaged node. The source and the kept bytes are unchanged.
A copy that matches a superseded version is still reported as damaged, since its image may have been restored.

**Cost.** Real damage in those regions, which leaves the same evidence, gets that report too. It needs `twindisk acknowledge`.

**Tests.** Two cases of `TestDecideOnEvidenceOfEarlierFormats`. Four cases of `TestDecide` had required the report of damage for the marks of either format. They still do for the current one, and each has a counterpart for the earlier ones.
The finder's script fails before the fix, and passes with it.
