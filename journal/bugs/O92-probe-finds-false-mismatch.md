# O92: the probe of recent writes finds a mismatch in an intact image

**Found by** a model that tested the fixes of the replay and the probe. [L66's fix](L66-rollback-under-running-daemon.md) caused it.

**How it showed.** A guest wrote a block and returned it to its earlier content, while image reads took 40 ms. The node logged a failed checksum, read the whole image, and said `Can fail over: no` meanwhile.
Each such event restarted that check.

**Cause.** The probe takes no lock, and took equal checksums before and after its read as proof that no write had come between.

**Fix.** It watches the block's records during the read, and ignores a block that any write has touched.

**Test.** `TestProbeIgnoresBlockThatIsRewrittenDuringItsRead`. A first version with alternating writes passed without the fix, because the simulated disk takes a read's data at its end.
