# A crash during an exclusion that a full witness refuses stops the pair (open)

**Found by** a model that tested the fix of S72.

**How it shows.** The witness is full, and the primary's daemon is killed while its exclusion is in flight. Both daemons return, but no node serves: "the outcome of a swap (exclusion) is unknown". No data is lost.

**Cause.** Only a stopping process waits for the refusal. A new process must assume that the stored swap was sent and can still take effect, so it waits for a higher term, which a full witness does not store.

**Why it is open.** Withdrawing that swap without its answer could give two writers. No safe rule was found or tried. The witness must accept writes again.

**Tests.** Only the finder's script.
