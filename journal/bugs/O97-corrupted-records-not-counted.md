# O97: with TLS, a corrupted frame was never counted

**Found by** a model that checked histories against every promise. **State:** fixed. 0.3.0 has it too.

**How it showed.** Five flipped bits on the link left `digest_failures_total` at 0 with the default settings, so its alert could not fire. The data stayed right.

**Cause.** TLS rejects the record before the frame's digest is checked, and the link counted only the digest's error.

**Fix.** The stream reports a record that `crypto/tls` has rejected as a digest failure. A connection that merely ends does not count, nor does one whose corrupted length leaves it waiting for more bytes until its timeout.

**Test.** `TestCorruptedRecordDiffersFromEndOfInput`.
