# S693: a spare server with the secondary's key fenced its VMs

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** A second server with the secondary's key and an empty disk ran for 8 s, and the primary ended the tokens of the real secondary's VM.

**Cause.** A lane was accepted by its certificate alone, and the spare's report lacked the real node's clients.

**Fix.** Each run directory has a random instance, which a lane's header and the primary's `frameReady` carry. Another instance is refused until the known one has been silent for `takeover_timeout`, or for `peer_timeout` if it has no clients.
The secondary learns the instance from the primary's frames, and keeps it in the run directory. Otherwise a spare that is already dialing would win each switchover and restart.

**Tests.** `TestSpareCannotReplaceTheReportOfAPeerWithClients` and `TestPeerInstanceOutlastsARoleChangeAndARestart` fail without the refusal.

**Cost.** The lanes' protocol changes. A node that reboots within those timeouts waits for their end before it forwards.

**Left as it is.** After the primary's reboot, the first instance to connect wins.
