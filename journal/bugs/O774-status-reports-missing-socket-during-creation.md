# O774: `status` called a new volume's socket missing

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

About one status in a hundred during creations said that a socket "could not be created". **Cause:** a server is published before its sockets exist, and `status` took their absence for a failure.

**Fix:** it reports the result of the latest attempt. **Test:** `TestStatusDuringCreationsReportsNoMissingSocket`, which fails without the fix.
