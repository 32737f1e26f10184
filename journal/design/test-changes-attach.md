# Races in the tests of attachments

| Test | Change | Reason |
|---|---|---|
| `TestOfflineVolumeOfRunningVMIsNotDeleted` | Waits for QEMU's PID file, requires that QEMU runs until it is killed, and then waits for the release | [L501](../bugs/L501-offline-volume-of-running-vm-deleted.md). The node sees a closed connection some time after the process has exited, which failed 2 of 2 runs on a busy host |
| `TestCommandsOnThePrimaryApplyToForwardedClients` | Sends 20 reads at once, against a burst of 5 | One write at a time stayed below 50 IOPS on a slow disk. At 4 MiB/s, with 100 ms before the first write, the old test timed out after 249 writes in 15 s, with the limit in force |
| `TestRandomCommandsAndFaults` | A disk fails only while no replica is outdated | The test meant to spare a sole copy, whose failure rightly fails requests, but `in-sync` now includes volumes with one copy. Seed 5200518 failed the disk of such a copy |
| `pairtest.StartLoad` | Waits for the first write, instead of the last attachment | By reading: a fault right after it could end a first handshake, as in L501 |

**Second reader,** a model that wrote none of this: the first two rows and the closing of L501 are confirmed, by reading. The first test now proves that QEMU lives through the refusal, and only the release may take time. The second still requires a delay by the limit, of reads instead of writes.
The other two rows are confirmed too. The fault model excuses a failed disk under a volume's only copy, and the load now starts later, never earlier.
