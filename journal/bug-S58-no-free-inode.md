# S58: no free inode

**Found by** a model that followed reports from the field. **State:** open. No fix has been tried.

**How it shows.** Without a free inode, writes to thick volumes fail on both nodes, with no warning.

**Cause,** from reading the code. Trimming a log stores the state file through a new temporary file, and the reserve holds only bytes.

**Next step.** Reserve inodes too, and warn.

**Test.** The expected failure `S58-no-free-inode-stops-thick-volume.py` in `test/knownbugs/scripts`.
