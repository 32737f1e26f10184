# S920: a redefined VM restored the managed save of the undefined one

**Fixed.** Found by a model that wrote none of the code.

After `vms undefine` and `vms define`, `vms start` restored the earlier VM's memory and devices. Its UEFI variables passed to the next VM of that name too. `vms define` was never released.

**Cause:** libvirt keeps both by name, and nothing told the hook that the name had changed its meaning.

**Fix:** a node that drops a stored definition moves its file to `undefined/`, also when it returns later. `libvirt-domains` then deletes the save and the variables, and starts or receives no domain of that name before.
Neither a missing file nor a changed digest deletes anything, since an edit or an unmounted directory looks the same. For files that an operator replaces, the hook refuses a save that has none of the definition's volumes.

**Tests:** `TestUndefinedDomainLosesItsManagedSaveAndItsUEFIVariables`, `TestManagedSaveWithOtherVolumesIsNotRestored` and the end of `TestServiceWritesOnlyRenderedTemplates`.

**Cost:** changing a VM's values resets its UEFI variables.

**Left:** a node that misses both commands keeps its save if the new definition is identical. The UEFI variables of an operator's own file outlast that file.
