# O126, O127, O128: a healthy pair with a VM that is down

**Found by** a model that tried the product as an operator would. **State:** fixed by [per-VM hooks](../design/per-vm-hooks.md).

| ID | How it showed | Rule | Test |
|---|---|---|---|
| O126 | A switchover stopped a domain from `virsh create`, and nothing started it | A VM with a volume and no definition is a problem. `switchover` migrates it, and `--restart-vms` is refused | `TestDomainWithoutDefinitionIsAProblemAndMigrates` |
| O127 | `status` said healthy while `on_promote` hung | A VM that is down is a problem from the promotion on, and each VM has its own start | `TestVMThatCannotStartIsNamedAndDelaysNoOther` |
| O128 | One paused guest kept all VMs down for 45 s, and paused and powered-off VMs then booted | Each VM migrates by itself. One that is off is stored as stopped | `TestServersAreRebootedInTurnAndEachVMKeepsItsState` |
