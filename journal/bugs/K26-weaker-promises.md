# K26: the manual promises less than was required

**Suspected by** a model that compared the manual with the requirements. **State:** open.

**How it shows.** The manual states five exceptions that the requirements do not have:

- There is no failover during a resync.
- The copy that is being resynced does not keep the order of flushes.
- Beyond 65,536 reports, and after a forced promotion, reported ranges include matching blocks.
- The 24 h of a verify cycle lapse while the pair is degraded, and for ranges that cannot be compared.
- Verify's cost is measured, but not bounded at 10% of throughput.

**Cause.** A resync overwrites the only other copy in place. The list of reports is bounded. Verify needs both copies, and does not yield once it is late.

**Tried.** None of the five was tested on purpose. The script of [K10](K10-promotion-after-lost-record.md) got a `forced-promotion` report of a whole volume, of whose 4,096 blocks 512 had been written apart.

**Expected failure.** `K26-no-failover-during-resync.py` kills the primary during a resync, and the secondary does not take over. After the resync it does.
Another script damaged 66,000 separate blocks, and the reports included 16,385 matching ones. It took minutes, and was not kept. The report of an ordinary forced promotion was exact, also after a power loss.
