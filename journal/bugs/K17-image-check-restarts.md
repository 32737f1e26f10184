# K17: the image check starts again at each restart

**Suspected by** the model that designed [unchecked images](../design/unchecked-images.md). **State:** see the last paragraph.

**How it shows.** A clean restart during the image check discards its progress, so a node that restarts often stays unchecked. A device without an identity, or a blank replacement, is also read in full before the node serves, which takes hours at full size.

**Cause.** The check's progress does not outlast a restart of the image's node, as the manual says.

**Fix.** A clean stop stores the change token of an unchecked image too, with the blocks that the check has yet to read. The next start continues with those only if the token and the log's position are unchanged, and reads the newest writes first.
`TestImageCheckResumesOnlyAfterCleanStopWithUnchangedImage` shows it. The script still fails in some runs, because it counts the reads of the continuous verify, which also begins at block 0. In those runs verify had read 1 MiB, and in the others nothing.

**Left open.** A device without an identity may hold another volume's data, and only its content can tell. Serving beside that read was not tried.

**Tried.** A script slows the end of each image, and restarts both daemons once the check has passed the start. The start was read again in 3 of 3 runs, and not in the control. The full read of a device was not tried.
A first version waited for a fraction of a small volume, and never saw it: `done_bytes` stayed 0 until that check ended.

**Expected failure.** `K17-blank-replacement-is-read-in-full.py` gives the secondary a slow blank image, and the resync has not begun after 25 s. With its own image, as slow, it has.

**Closed in part, and otherwise intended** by [the rule of identity](../design/image-identity.md). A device without an identity is refused at creation, and is never read to recognize it. A blank replacement is still read in full while the peer serves, unless `accept-image` names it, as the runbook now does. Tests: `TestDeviceWithoutIdentityIsRecognizedOnlyWhileItStaysAttached`, `TestReadOfLargeBlankDeviceShowsProgressAndLetsPeerTakeOver`.
