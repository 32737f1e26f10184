# S102: restart reads a late device in full

**Found by** a model that tested the fix of L56, which had caused it. **State:** fixed.

**How it showed.** A primary booted before one device was there. At the advised restart it read that whole device before it served any volume.

**Cause.** A missing tail of the log stood for a reboot. The first start had created the offline volume's tail, and could not record its medium.

**Fix.** A recorded medium names its boot. If that is another one, a sample suffices.

**Test.** `TestMediumOfEarlierBootIsExplainedWithoutTheLog`.
