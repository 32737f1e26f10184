# L243: a second rejoin makes a returning volume without checksums unreadable

**Found by** a model that tested the fixes of rollbacks. **State:** open. No fix was tried. The data stays in the image.

**How it shows.** Only the peer of a promoted node has a volume, and has lost its metadata, or was restored without a reboot. It dies when the rejoin's resync starts. The operator repeats `promote --force`, and it rejoins again.
Reads of the uncopied blocks then fail as `no-good-copy`. Without the second promotion, they are served as `unverified`.

**Probable cause,** by reading. Each rejoin marks the volume as restored, and only the first accepts its content afterwards.

**Expected failure.** `L243-second-rejoin-rejects-returning-volume.py`.
