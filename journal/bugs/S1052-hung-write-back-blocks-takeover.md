# S1052: one hung write-back blocked the takeover of all volumes

**Fixed,** and never released. Found by a model that wrote none of the code.

**How it showed.** One image of the secondary hung, and the primary died before it had excluded that node. No volume was served for as long as the image hung.

**Cause.** [S660's fix](S660-stalled-primary-excludes-healthy-peer.md) postponed every exclusion without a limit. Its author had noted that as a cost instead of avoiding it.

**Fix.** The postponement ends three takeover timeouts after the peer's last contact and the witness's return. A peer that could serve has excluded the hung node by then.

**What remains,** as in 0.5.0: an exclusion first waits for the operations that the dead peer has started on that image, such as a guest's large write or verify's read.

**Test.** `TestNodeWithHungImageOutlastsItsPeer`, with the fault point `hung-node-never-excludes`. The finder's script passes.
