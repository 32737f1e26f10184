# L688: a revoked node kept forwarding

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** Seconds after the primary had read the revocation of its peer's key, a client of that peer still read and wrote volumes.
Two related cases were read from the code: a node that only forwards, or whose start is slow, did not reload the list, and so kept its lanes to a revoked primary, and the running calls of its control API.

**Cause.** The watcher of the list closed the control connection by name, and nobody added the lanes to it. It started only after the pair had.

**Fix.** The transport fails each stream whose peer's key is listed, whoever uses it. It checks when the stream is opened too, so a handshake that precedes the revocation gains nothing. The watcher starts before any connection is served.
`Pair.DisconnectPeer` is gone, so the revocation of an unrelated key no longer interrupts replication.

The proposed fix, to close the lanes when the list grows, would have left that window: a client can hold a handshake open for 5 s.
The control API already watched each call's certificate, and the metrics endpoint has no keep-alive.

**Tests.** `TestRevokedSecondaryCannotForward` and `TestNodeWithoutADiskStopsForwardingToARevokedPrimary` fail without the fix.
