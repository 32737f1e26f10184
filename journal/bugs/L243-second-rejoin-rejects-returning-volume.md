# L243: a second rejoin makes a returning volume without checksums unreadable

**Found by** a model that tested the fixes of rollbacks. **State:** closed. No fix was tried. The data stays in the image.

**How it shows.** Only the peer of a promoted node has a volume, and has lost its metadata, or was restored without a reboot. It dies when the rejoin's resync starts. The operator repeats `promote --force`, and it rejoins again.
Reads of the uncopied blocks then fail as `no-good-copy`. Without the second promotion, they are served as `unverified`.

**Probable cause,** by reading. Each rejoin marks the volume as restored, and only the first accepts its content afterwards.

**Expected failure.** `L243-second-rejoin-rejects-returning-volume.py`.

**Closed** by [the rule for forced promotions](../design/forced-promotion.md). No volume returns by itself: its image is kept for an import. Tests: `TestKeptImageOutlastsSecondRejoin`.
