# `volume complete` as root kept the daemon from starting

**Found by** two models, which tested the hosts and the operator's tools.

**How it showed.** After a reboot, root ran the command as the runbook says. The daemon then failed at each start with "permission denied".

**Cause.** The command opened the store as its caller, and created catalog files and run directory files with mode 0600.

**Fix.** As root, it first becomes the owner of `metadata/`, with that user's groups.

**Cost.** It can no longer open an image that the node's user reaches only through a group that a systemd unit adds.

**Test.** `TestCompleteAsRootLeavesOnlyFilesOfNodeUser`.
