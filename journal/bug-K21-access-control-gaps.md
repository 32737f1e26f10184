# K21: gaps in access control

**Suspected by** a model that compared the manual with the requirements. **State:** open.

**How it shows.** Three gaps were reproduced:

- QEMU's user needs the NBD socket's group for NBD disks, and can then read every volume.
- A deleted volume's data stays in the quarantine.
- An emptied witness admits a pair that was removed.

**Cause.** One NBD socket serves all volumes. Nothing deletes quarantined files. A removal is stored only in the witness's data.

**Tried.** Each of three scripts showed its gap in 3 of 3 runs, on its own files and processes, and each control passes.
The group was also suspected of reaching `volume delete`, as the manual said. The control socket has mode 0600, so the manual was corrected. These follow from the manual, and were not tried:

- A QEMU of `qemu-vms` runs as the node's user, and can read every image.
- The libvirt hook puts the daemon in the group `libvirt`, which is equivalent to root.
- After 4,096 deletions, an old definition boots the next volume of that name.
- The keys of the CA, the operator and the witness's members cannot be revoked.
- An external etcd ignores `revoked-keys`, and nothing checks its authorization.
- The campaign's relay has no authentication.
