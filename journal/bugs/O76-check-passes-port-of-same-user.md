# O76: `node --check` passes a port that another process of the node's user holds

**Seen once by** a model that tested the fixes of the catalog. **State:** fixed.

**Cause.** [The check](O25-node-check-passes-unusable-configuration.md) knows only the owner of the listening socket, and takes it for the running node.

**Fix.** The check looks for the listener whose address conflicts, and fails if a process other than that of `node.pid` has its socket.

**Left.** Without root, it cannot read the descriptors of a process that has more capabilities, such as a second packaged node, and passes.

**Test.** `TestNodeCheckRefusesUnusableAddressOrDirectory`, one of whose cases had expected this bug.
