# O76: `node --check` passes a port that another process of the node's user holds

**Seen once by** a model that tested the fixes of the catalog. It has no script. **State:** open. No fix has been tried.

**Cause.** [The check](bug-O25-node-check-passes-unusable-configuration.md) knows only the owner of the listening socket, and takes it for the running node.
