# L53: adopt after lost catalog

**Found by** a model that tested the operator's tools. **State:** open. No fix has been tried.

**How it shows.** A sole node crashes and loses its catalog. The runbook's adoption then drops flushed writes that the intact group log holds.

**Cause,** from reading the code. Payloads are keyed by volume ID. With an untrusted catalog no volume is opened, and `adopt` gives the image a new ID without looking for pending payloads.

**Next step.** Replay them before the adoption.

**Test.** The expected failure `L53-adopt-after-lost-catalog.py` in `test/knownbugs/scripts`.

A restored catalog has the same effect as a lost one: see [failing seeds](failing-seeds.md).
