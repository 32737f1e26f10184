# O15: four commands did not do what an operator expects

**Found by** a model in an earlier round, with no script. Each part was reproduced by its test first.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The runbook's backups had mode 0644, and no `--space` | The script | `umask 077`, and the option | `requireNoLeftovers` in `test/chains`, since `backup create` has replaced the script |
| `switchover` returned before the VMs ran | It waited only for the roles | Each node tells its peer when `on_promote` has finished. The command waits for that | `TestSwitchoverWaitsForOnPromote` |
| After `rejoin`, both nodes said "check that the right disk is mounted" | The rejoin marks the node as outdated, which was reported as a rolled-back disk | That transition is not reported | `TestRejoinDoesNotBlameTheDisk` |
| libvirt 9.0's schema rejected `volume xml --nbd` | `<reconnect>` on an NBD source needs 9.2 | The command asks `virsh --version`. See also [K02](K02-nbd-reconnect-under-libvirt.md) | `TestNBDDiskMatchesTheSchemaOfTheInstalledLibvirt` |

**Cost.** `switchover` takes up to 45 s longer. It then warns and exits with 0, since the roles have changed, and a script that repeated it would switch back.
Waiting for all attempts was rejected: one VM with a missing socket would hold the command for minutes. Existing backups keep their mode.
