# O921: `become-primary` succeeded on a deposed node

**Fixed.** Found by a model that wrote none of the code.

A former primary that had yet to learn of the takeover reported success. The API was never released.

**Cause:** the method tested only the role in the node's last known record.

**Fix:** such a node waits until it serves, as other commands do, and otherwise fails with `unavailable`.

**Test:** `TestNodeThatDoesNotServeHasNotBecomeThePrimary`.

**Left:** by reading, `list-bitmaps` also answers there.
