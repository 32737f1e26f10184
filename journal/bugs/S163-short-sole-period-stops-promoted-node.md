# S163: a node that had served alone for under a second stopped its promoted peer

**Found by** a model that checked histories against the promises. **State:** fixed. It was never released.

**How it showed.** A node crashed in the first second of its first takeover, and its peer was promoted by force. When it returned, both nodes became `diverged`, although it had not served since the promotion.

**Cause.** A node stores its times of service at each renewal of the lease, and the first renewal precedes its service. A degraded record without any time was taken for a state of 0.3.0, whose node may have served until just now.

**Fix.** The record that first lists a node alone is stored with a time that precedes all others. A state of 0.3.0 is treated as before.

**Test.** `TestPromotionPrevailsOverPeerThatCrashedInItsFirstRenewalInterval` failed before the fix. The finder's script exits with 0 in its variants `reboot` and `kill`.
