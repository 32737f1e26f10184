# K27: a qcow2 file imported as raw, and other surprises

**Suspected by** a model that compared the manual with the requirements. **State:** open.

**How it shows.** `volume import --format raw` copies a qcow2 file's container into the volume, prints a warning and exits with 0. `PairDown` stops firing a day after a node's last scrape. After a forced promotion, a volume can return with outdated content.

**Cause.** A guest can write a qcow2 header into a raw disk, so the import does not guess the format. The alert finds its pairs with `max_over_time(...[1d])`.

**Tried.** A script imported the container in 3 of 3 runs. The alert's rule was read, and not run.
In one run an emptied node was promoted, and the peer's outdated volume returned. It was served, but both nodes had a `forced-promotion` report of the whole volume, marked as repaired, and a warning. So it had more than the suspected log line, but neither says that the content is outdated.
A fork through a restored witness, which may once have been missed, was not tried.
One part is fixed: `qemu-vms` no longer resumes a VM that the operator had paused (`TestQEMUHookLeavesAPausedVMPaused`).
