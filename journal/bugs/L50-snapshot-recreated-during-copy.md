# L50: snapshot recreated during copy

**Found by** a model that tested the manual's limits. **State:** fixed in 0.5.0.

**How it showed.** A snapshot was created again under its name while a tool with `reconnect-delay` copied it through a forwarded socket. The backup mixed both.

**Cause.** `attachment/snapshot_readers.go` recognized a reconnecting tool by its process, which a forwarder hides.

**Fix.** All [forwarded clients](K14-stale-vm-is-not-fenced.md) of an export name count as one reader, until each connection has ended with `NBD_CMD_DISC`.
A later snapshot of that name refuses them, and the refusal gives a name with the snapshot's own token.

**Cost.** After an interrupted copy through a proxy, that snapshot name needs the token behind a proxy until the node reboots.

**Tests.** `TestCopyBehindAProxyDoesNotContinueWithALaterSnapshot`, `TestForwardedReaderThatHasDetachedLeavesTheNameUsable`.

**Left.** The list does not outlive a reboot of the node. A remote tool would have to wait through that and the next `create`.

**Closed in 0.5.0,** by [tokens](../design/tokens.md). A reader whose process is unknown must name the snapshot's ID, so no list has to outlive a reboot. Tests: `TestCopyThroughAProxyDoesNotContinueWithALaterSnapshot` in `test/simulation/attachments`, and `TestCopyBehindAProxyDoesNotContinueWithALaterSnapshot` in `test/attach`.
