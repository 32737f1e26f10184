# Repeating `promote --force` made the promoted node lose

**Found by** a model that tested the fixes of L94 and L95.

**How it showed.** Node b was forced, and the old primary a returned unseen. The operator forced b again. When the nodes met, b stopped, and a served old data.

**Cause.** The repetition reset the time at which the promotion took effect, so a seemed to have served before it.

**Fix.** A repetition of an unwritten promotion keeps that time. It has no cost.

**Tests.** `TestRepeatedPromotionKeepsPrecedence`, and `NO_PRECEDENCE_AFTER_REPETITION` in `spec/promotion`.
