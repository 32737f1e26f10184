# S522: a migration under `qemu-vms` failed on a busy host

**Found by** the long fault tests, at a load average of 280 on 20 CPUs. **State:** fixed.

**How it showed.** Twice in about 80 migrations, `receive` failed with "the monitor of VM web has not answered for 5 s", and the VM stayed.

**Cause.** For a TLS server without `dh-params.pem`, QEMU generates Diffie-Hellman parameters in its main loop. Six runs took 0.04 to 0.93 s of CPU time, and that search has no upper bound. That it caused both failures is inferred.

**Fix.** The hook supplies a standard group. Six runs of the same QEMU then took at most 0.024 s.
