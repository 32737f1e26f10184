# K27: a qcow2 file imported as raw, and other surprises

**Suspected by** a model that compared the manual with the requirements. **State:** fixed, apart from one suspicion that was never tried: a fork through a restored witness.

| How it showed | Fix | Test |
|---|---|---|
| `volume import --format raw` copied a qcow2 file's container, warned, and exited with 0 | It is refused. A guest can write that header into a raw disk, so `--allow-qcow2-header` permits it | `TestImageCannotReadOtherFiles` |
| `PairDown` and `NodeSilent` stopped firing a day after a node's last scrape | A recording rule remembers a node for as long as Prometheus has its target | `alerts_long_test.yml` |
| After an emptied node's forced promotion, the peer's outdated volume returned under a report that said repaired | A volume that the promoted node had held, or whose returning copy is known to be outdated, is reported as `accepted-loss` | `TestVolumeThatPromotedNodeHasLostReturnsAsAcceptedLoss` |
| `qemu-vms` resumed a VM that the operator had paused | It leaves that VM paused | `TestQEMUHookLeavesAPausedVMPaused` |

**Cost.** The promoted node has lost what would tell whether its peer was in sync, so a current copy is reported too.
