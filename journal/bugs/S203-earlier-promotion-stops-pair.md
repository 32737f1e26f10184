# S203: the disk of an earlier promotion stops the pair

**Suspected by** the model that wrote [the rule for forced promotions](../design/forced-promotion.md), and shown in the simulator by the model that reviewed it. **State:** open.

**How it shows.** Node b is promoted. The witness is emptied, a is promoted with a lower term, and b is readmitted with a new disk. Then b's old disk returns.
In most seeds a becomes `diverged` and stops serving, and its `status` advises `rejoin --discard-local-writes`. The old disk never serves, and nothing is overwritten without a command.

**Cause.** A node refuses a rival promotion's record only while its own record is a promotion. After the readmission, the higher term is adopted.

**Remedy.** `promote --force` on a, and then `rejoin --discard-local-writes` on b.

**Test.** `TestDiskOfEarlierPromotionNeverServesAfterReadmissionOfItsSuccessor` checks the data and the remedy. It does not require that a keeps serving.
