# L422: a replaced image hid the only copy of a flushed write

**Found by** the recovery model, once it had replaced images. No random seed had met it. **State:** fixed. No release had it.

**How it showed.** Both nodes logged a payload, the guest flushed, and both lost power within 10 ms. One node was restored to just before the write, and the other's image was replaced. The pair served the block's previous content.

**Cause.** Such a flush needs no close entry, so no stored position exposed the restore. The restored node would have adopted the record, but a replaced image ends all open records, so that nothing passes as torn.

**First fix.** It kept only the records with a payload. The model then lost a write of the base path: the backup had its record, and only the other node's close entry showed that the previous content was old.

**Fix.** A replaced image leaves the log valid. Beside a current peer both nodes adopt, and table B counts both, but takes no previous or torn copy from the replaced image. Without such a peer, its records end as before.

**What remains.** An unflushed write of the base path then has no copy and no close entry. That is the stated assumption that damage has hit every copy of a block before its end was logged.

**Tests.** `TestPayloadBesideReplacedImageOutlastsRestoreOfPeer`, `TestCloseEntryBesideReplacedImageOutlastsRestoreOfPeer` and `TestReplacedImageIsNoTornCopy`, and the model's rule `ReplacementKeepsRecord`.
