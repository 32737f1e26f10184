# S203: the disk of an earlier promotion stops the pair

**Suspected by** the model that wrote [the rule for forced promotions](../design/forced-promotion.md), and shown in the simulator by the model that reviewed it. **State:** fixed.

**How it shows.** Node b is promoted. The witness is emptied, a is promoted with a lower term, and b is readmitted with a new disk. Then b's old disk returns.
In most seeds a becomes `diverged` and stops serving, and its `status` advises `rejoin --discard-local-writes`. The old disk never serves, and nothing is overwritten without a command.

**Cause.** A node refuses a rival promotion's record only while its own record is a promotion. After the readmission, the higher term is adopted.

**Rule.** A node whose record descends from a promotion takes a peer's different promotion from a hello only if that peer serves. Otherwise the witness decides, and the old disk gives way once it reads the witness.
A refused hello equals a connection that never happened, so the model is unchanged.

**What I missed first.** Two of eight seeds still failed. The old disk had adopted the witness's record, but announced the one that it had *stored*, which was still its own. It now announces no stored record above its current one.

**Test.** `TestDiskOfEarlierPromotionNeverServesAfterReadmissionOfItsSuccessor` requires that the primary keeps serving, and passes 40 seeds.
