# K03: an outage without damage is reported as damage

**Suspected by** the model that measured [rack outages](rack-outage.md). **State:** open.

**How it shows.** After both nodes lose power, blocks are reported as `checksum-mismatch` with a damaged node, although no disk is damaged. Real damage gets the same report. The measured outages had up to 223 reports, 64 of them of that cause.

**Cause.** A power loss erases the last 10 ms of both logs. A write of that time that has reached one image matches no checksum, which is also what damage looks like.

**Tried.** A script cuts the power of an idle pair, and then writes one block of a's image in a marked region, in place of such a write. It was reported as `checksum-mismatch` on a in 3 of 3 runs, and not in the control. The outage at peak was not repeated.
The runbook called these reports normal. It now says to act on each, since they cannot be told from damage. That fixes no false report.
