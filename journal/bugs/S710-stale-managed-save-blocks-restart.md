# S710: a stale managed save kept a VM from restarting

**Fixed.** Found by a model that wrote none of the code.

A domain was saved on one node, and later booted on the other. After a failover, each start restored the old save, and was refused.

**Cause:** `libvirt-domains` always restored a managed save, and nothing removed one.

**Fix:** if the restore fails with the node's refusal for a changed volume, which is final, the hook removes the save and boots the domain. Any other failure keeps the save.

**Test:** `TestOnlyAStaleManagedSaveIsReplacedByABoot`.

Under load, libvirt's error lacked QEMU's log in one of the first five runs of that test, which had assumed that it never does. The save then stays until the node repeats the start, and the test now does the same.

**Left:** until then, the save's definition makes libvirt refuse a migration of that domain to this node, unless the file has a UUID. Nothing proves there that the save is stale, so the guide names the command.
