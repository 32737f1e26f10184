# O687: `status` hid lanes that could not connect

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** A firewall dropped new connections to the primary. A forwarded VM's writes failed, and `status --check` succeeded on both nodes.

**Cause.** No status knew of the lanes, and their client dropped its dial errors.

**Fix.** Both nodes report a problem once a lane has been down for `takeover_timeout` in an in-sync pair. The secondary adds its latest error.

**Test.** `TestLanesThatCannotConnectAreAProblem` fails without the fix.

**Cost.** A pair in which only the primary can dial is no longer healthy, even without clients on the secondary.

**Left as it is.** A lane that connects, and loses only large packets, shows no problem.
