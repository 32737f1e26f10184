# S752: 0.4.0 cannot start bridged VMs under the new unit

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open. No fix was tried.

**How it shows.** The package is installed over 0.4.0, and the server loses power before the daemon's restart. 0.4.0 then runs under the new unit, and no VM of `qemu-vms` with `-nic bridge` starts: "failed to create tun device". It showed in 4 of 4 runs under systemd in a container.

**Cause.** `twindisk.service` has `NoNewPrivileges=yes` and no capabilities, and `runPreviousIfUnconverted` executes 0.4.0 inside it. That release runs the hooks itself.

**Proposed fix.** Keep the former privileges in a drop-in until the conversion.
