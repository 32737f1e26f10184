# O59: a fenced domain whose disk was plugged in again survived while libvirtd restarted

**Found by** a model that tested the fixes of forced promotions and hooks.

**Cause.** The hook cached libvirt's last answer as a marker, and returned for an owner before it removed that. Any such cache is stale between two runs of the hook (O42, O53).

**Fix.** The markers are gone. The daemon lists each hypervisor that opens a volume, readers included, and notes when it closes its last connection by request. An entry outlasts the term and the volume.
The hook takes the first answer of: the owners, libvirt, those lists (`TWINDISK_ATTACHED_PIDS`, `TWINDISK_DETACHED_PIDS`), and the command line of a process that has never connected.

**Cost.** One small file for each volume in the run directory.

**What remains.** The daemon misses an unplug whose connection it no longer has (O50), or a reader's unplug before the upgrade. If libvirtd does not answer either, a demotion kills that domain.

**Tests.** `TestProcessesFollowTheDisksOfOwnersAndReaders`, `TestDemotionWithoutLibvirtKillsDomainsWhoseDiskWasPluggedLater`.

**Rejected.** Removing the marker earlier would have kept the window of 5 s. Readers in the attachment record could fill its slot, and so lock out a writer.
