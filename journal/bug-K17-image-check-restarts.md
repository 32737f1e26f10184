# K17: the image check starts again at each restart

**Suspected by** the model that designed [unchecked images](unchecked-images.md). **State:** open.

**How it shows.** A clean restart during the image check discards its progress, so a node that restarts often stays unchecked. A device without an identity, or a blank replacement, is also read in full before the node serves, which takes hours at full size.

**Cause.** The check's progress does not outlast a restart of the image's node, as the manual says.

**Tried.** A script slows the end of each image, and restarts both daemons once the check has passed the start. The start was read again in 3 of 3 runs, and not in the control. The full read of a device was not tried.
A first version waited for a fraction of a small volume, and never saw it: `done_bytes` stayed 0 until that check ended.
