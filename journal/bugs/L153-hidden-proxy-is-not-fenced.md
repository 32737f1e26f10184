# L153: with hidepid, a stale QEMU behind a proxy is not fenced

**Found by** a model that tested the fixes on the clients' side. **State:** fixed in 0.5.0.

**How it shows.** The proxy has a process for each connection. After a switchover and back, the stale QEMU overwrites a later client's block.

**Cause.** A hidden process counts as QEMU itself, and never as forwarded.

**Why it is open.** In two histories, a hidden process connects as QEMU does, and ends without `NBD_CMD_DISC`. The role moves away and back, and another hidden process of the same user connects.
In one, a hook has killed the VM and started it again, and it must write. In the other, both processes are the proxy's, and it must not. Counting hidden clients as forwarded would take the disk from the first VM, so that was not built.
A node in the group that `/proc`'s option `gid` names sees the processes.

The exit status, which a pidfd gives even for a hidden process, does not separate them either. A QEMU that is shut down after the node has closed its connection exits with 0 and without `NBD_CMD_DISC`, as a proxy's process does.

**Expected failure.** `L153-hidden-proxy-is-not-fenced.py` shows it. Without `hidepid`, the VM is fenced.

**Closed in 0.5.0,** by [tokens](../design/tokens.md). A hidden process that negotiates as QEMU does writes only with a token from `volume attach`. Tests: `TestVMBehindAProxyIsFencedWhateverItsProcess` in `test/simulation/attachments`, and `TestHiddenProcessesWriteOnlyWithACurrentURI` in `test/attach`.
