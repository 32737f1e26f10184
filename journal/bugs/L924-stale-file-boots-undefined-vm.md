# L924: a stale file booted an undefined VM's volume

**Fixed,** and never released. Found by a model that wrote none of the code.

While a node was away, a VM was undefined, and its name was defined again with another volume and a template that this node lacked. After a failover it booted the earlier VM, and wrote to that customer's volume.

**Cause:** a definition that could not be rendered kept the generated file of its name, wherever that stemmed from.

**Fix:** each generated file has its definition in `generated-from/`, and is removed first of all unless the pair still stores exactly that one. The VM then does not start, and `status` names the missing template.

**Test:** the end of `TestServiceWritesOnlyRenderedTemplates`, which fails without the fix.
