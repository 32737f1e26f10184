# O50: nbd disk unplugged during long downtime

**Found by** a model that tested the fixes of adoption and restarts. **State:** open. No fix has been tried.

**How it shows.** An NBD disk that is unplugged while the daemon is down for over 10 s stays attached until its VM exits.

**Cause,** from reading the code. The flush with which QEMU closes the disk is a waiting request, so `fdstore/expiry.go` closes the connection, and QEMU never sends `NBD_CMD_DISC`.

**Next step.** The finder doubts that this can be told from a disk that will reconnect. Show that, or fix it.

**Test.** The expected failure `O50-nbd-disk-closed-during-long-downtime-stays-attached.py` in `test/knownbugs/scripts`.
