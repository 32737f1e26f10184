# L302: a forced promotion drops the payloads of a volume that has lost its state

**Fixed in part.** The test is `TestPromotionKeepsPayloadOfVolumeWithoutState`.

A node crashes with payloads in its log, and loses both copies of its catalog and both of one volume's checkpoint. The log names the volume only by its ID, and nothing then names its image.
A forced promotion retired those payloads. The image, if an operator adopts it, lacked the small writes of about the last 50 ms, even flushed ones. There was no report.

With the checkpoint intact the image is completed: `TestAdoptedImageHasPayloadOfVolumeThatCatalogHasLost`.

The promotion now saves them in the quarantine under the volume's ID, and logs an error. The operator must copy them to the image. A full quarantine does not stop the promotion.

**Open,** by the reading of a model that wrote none of the code. `completeUnlistedImage` looks for the image only in `volumes/`. So the payloads of an image on a named path go to the quarantine even with an intact checkpoint, and only the daemon's log says so. With a full quarantine they are lost.

**Expected failure in 0.6.0:** `TestExpectedFailureL302` in test/simulation.
