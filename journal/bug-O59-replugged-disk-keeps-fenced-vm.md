# O59: replugged disk keeps fenced vm

**Found by** a model that tested the fixes of forced promotions and hooks. **State:** open. No fix has been tried.

**How it shows.** A fenced domain whose disk was unplugged and plugged in again is not forced off if libvirtd is restarting.

**Cause,** from reading the code. `packaging/hooks/libvirt-domains` returns for an owner before it removes the domain's marker of an unplugged disk.

**Next step.** Remove the marker first, and those of exited processes too.

**Test.** The expected failure `O59-replugged-disk-keeps-fenced-vm.py` in `test/knownbugs/scripts`.
