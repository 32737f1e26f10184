# K04: the loss of a node after an outage fails reads of undamaged blocks

**Suspected by** the model that measured [the recovery after an outage](recovery-checks.md). **State:** open.

**How it shows.** After both nodes lose power, the pair is in sync and can fail over while it still compares the marked regions. That was estimated at 8 to 16 h for 4 TB. If a node is lost meanwhile, reads of some recently written blocks fail on the survivor.

**Cause.** A write that no log lists is accepted only if both copies can be read. This is inherent limit 5.

**Tried.** A script puts such a write into both images during the outage, slows the reads of its region, and kills the primary once it can fail over. The survivor answered `EIO` in 8 of 8 runs, and served the block in the control. The duration at 4 TB was not measured.
Two earlier versions missed it in some runs, because the block had been compared by the time the pair could fail over. `verify_rate` does not slow the image check.
