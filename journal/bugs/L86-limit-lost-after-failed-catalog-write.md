# `volume set` succeeded although its catalog write had failed

**Found by** a model that tested the operator's commands.

**How it showed.** The limit was gone after a clean restart.

**Cause.** A change of limits was stored like the facts that a node can learn again, whose failure is only logged.

**Fix.** It must be durable on each node, like a change of size. A command that changes nothing stores the catalog if an earlier write has failed.

**Cost and limits.** A secondary that has missed a change of limits rejoins only once it can write its catalog.

**Test.** `TestLimitsAreDurableOrRefused`.
