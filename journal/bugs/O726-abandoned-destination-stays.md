# O726: the destination of an abandoned migration outlasts 8 s

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open.

**How it shows.** With `qemu-vms`, the source's daemon crashes while the destination is being prepared. The destination's QEMU is still there after 25 s, and neither `status` nor `vms list` shows it.

**Cause.** A destination counts as stray only if the peer has no process. Otherwise only a timeout of 60 s ends it, and none once its stream is active.

**Proposed fix.** Let the source name its running migrations, and kill a destination that is not among them.

**Test.** None, since the crash must hit a short window.
