# K03: an outage without damage was reported as damage

**Suspected by** the model that measured [rack outages](../design/rack-outage.md).

**How it showed.** After both nodes lost power, blocks were reported as `checksum-mismatch` with a damaged node, although no disk was damaged. The measured outages had up to 223 reports, 64 of them of that cause.

**Cause.** A power loss erased the last 10 ms of both logs. A write of that time that had reached one image matched no checksum, which is also what damage looks like.

**Fix and cost.** Those of [L68](L68-damage-served-as-unlisted-write.md): the record is durable before the image changes.

**Tests.** The history "An outage right after a write causes no report, whichever node keeps it". The oracle and the campaign no longer allow `checksum-mismatch` after an outage.
The first script wrote to a stopped node's image in place of such a write. No write leaves that state any more, so its report is right.

**What remains.** An outage can still leave a repair without its record. A block that is torn on both nodes is still reported as `unverified`.
