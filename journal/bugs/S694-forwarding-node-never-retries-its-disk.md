# S694: a node that only forwarded never tried its disk again

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** A node with a VM restarted during a disk fault of 2 s. A minute later the pair still had one copy.

**Cause.** A daemon without a store waited only for the end of its VMs.

**Fix.** It writes a test file every 5 s, and restarts once that succeeds after a failure. The failure of the start itself counts only if it was a system call's, and only for the first such start in a row.
So a directory that accepts writes and still cannot be opened causes at most one restart.

**Test.** `TestForwardingNodeRejoinsOnceItsDirectoryIsBack` fails without the fix.
