# K19: a volume without space for its metadata may stop all volumes

**Suspected by** the models that designed [the metadata's reserve](unchecked-images.md) and [the payload log](payload-log.md). **State:** the first part is fixed, and the second is suspected.

**How it shows.** A volume whose checksum tables do not fit in the data directory is accepted with a warning. Once its reserve is used up, all volumes are expected to stop, as they did before the reserve existed. Separately, one failed write-back at a readmission moves the primary role, which restarts every VM.

**Cause.** The node reserves what fits, and does not refuse the volume. A node that is in sync gives up its disk at the first failed write.

**Tried.** A volume of 100 GiB was adopted beside data directories of 32 MiB, which succeeded with the warning. Neither 25,600 scattered writes, nor 1 GiB or 4 GiB of sequential writes with the directories filled, stopped it or a second volume.
Millions of scattered writes were not tried, and neither was the failed write-back.

**Fix.** `create`, `adopt` and `resize` are refused unless the added metadata fits on the primary and on a connected peer (`TestVolumeWhoseMetadataDoesNotFitIsRefused`).
A peer that was away still accepts the volume with the warning, because a refusal would leave every volume with one copy.

**Expected failure.** `K19-absent-peer-accepts-volume-without-space.py` adopts 200 GiB while a peer with 256 MiB is away, and the pair is then healthy, with the warning. A connected peer refuses. It does not try the failed write-back.
