# S91: a VM with a DIMM that is saved while it boots cannot be restored

**Found by** a model that tested the fixes on the clients' side. **State:** open.

**How it shows.** QEMU runs as another user than the node, and is paused within the second after its guest has reset the disk. The save completes, and the restore fails with `VQ 0 size 0x80 < last_avail_idx 0x0 - used_idx 0x1`.

**Cause.** The fix for [L124](L124-replaced-dimm-stays-mapped.md) closes the connection at that reset. `vhost_user_blk_connect` of QEMU 7.2 starts the device even if the VM is paused, and the node completes the waiting request.
The save then stops no device, so it has QEMU's old index.

**Considered,** from QEMU's source. Nothing was built.

- To hold the request until the VM runs: a paused VM and a running one that waits for its request send the same messages, and QEMU sends none when it resumes.
- To close at the stop: a reset then looks like a pause, and QEMU 7.2 does not reconnect a stopped device.
- To drop `CONFIGURE_MEM_SLOTS` for such a QEMU: a running VM with over 8 regions would lose its disk.
- To undo the fix for L124: that bug writes wrong bytes unnoticed, whereas this one loses the memory of a VM that is booting, and leaves its disk intact.

**Expected failure.** `S91-save-during-boot.py` shows it, with QEMU's reconnection slowed to 5 s. Without the DIMM, the save is restored.

**Since the fix for [L261](L261-save-after-unclean-queue-stop.md)** the save fails, in 6 of 6 runs, instead of its restore. The expected failure now looks for that.
