# L302: a forced promotion drops the payloads of a volume that has lost its state

**Open.** From reading `completeUnlistedImages`; there is no test.

A node crashes with payloads in its log, and loses both copies of its catalog and both of one volume's checkpoint. The log names the volume only by its ID, and nothing then names its image.
A forced promotion retires those payloads. The image, if an operator adopts it, lacks the small writes of about the last 50 ms, even flushed ones. There is no report.

With the checkpoint intact the image is completed: `TestAdoptedImageHasPayloadOfVolumeThatCatalogHasLost`.

To fix it, save the payloads of every unknown volume ID in the quarantine before the log starts, and report them.
