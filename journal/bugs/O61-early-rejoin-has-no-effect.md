# `rejoin` right after a start succeeded without an effect

**Found by** a model that fixed the catalog.

**How it showed.** `rejoin --discard-local-writes` on the old primary exited with 0 just after its start. The node then learned of the promotion, and still asked for the command.

**Cause.** The command did nothing on a node that was not yet `diverged`.

**Fix.** It is refused unless the node is `diverged`, holds its peer's forced record, or is connected. It does not wait, so a cancelled command cannot discard anything later.

**Test.** `TestRejoinIsRefusedUntilNodeKnowsOfPromotion` in the simulator.
