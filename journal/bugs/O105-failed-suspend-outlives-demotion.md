# O105: a failed `suspend` stayed a problem after the demotion

**Found by** a model that checked the remaining promises.

**How it showed.** `on_demote` had succeeded and the pair was in sync, but `status --check` failed on both nodes.

**Cause.** Only a later run of `on_quorum` ended its failure, and a secondary never runs it. The same held for a failed `resume`.

**Fix.** After a successful unplanned `on_demote` no VM is left, so a failure of `on_quorum` is not listed, also if it ends later. The next promotion runs the hook again.

**Tests.** `TestQuorumFailureEndsWithSuccessfulDemotion` and `TestSuspensionThatFailsAfterDemotionIsNoFailure`.
