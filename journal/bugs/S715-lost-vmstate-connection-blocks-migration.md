# S715: no VM can migrate after the daemon and its `fd-store` have died together

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open.

**How it shows.** Both are killed, as by `systemctl kill -s KILL twindisk`. Running VMs reconnect their disks, and `status --check` passes. But each migration or save fails until the VM is rebooted.

**Cause.** QEMU never reconnects to `vmstate.sock`. The node ignores the loss, and the hooks add the object only once.

**Proposed fix.** Delete and add the object before each migration, and show such VMs in `status`.

**Expected failure:** `S715-lost-vmstate-connection-blocks-migration.py` in test/knownbugs.
