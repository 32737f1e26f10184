# L712: the export `NAME:import` skipped the user check

**Found by** a model that wrote none of the code. **State:** fixed. 0.5.0 has it.

**How it showed.** A QEMU of an unlisted member of `twindisk-vm` read a running VM's volume, and wrote to a stopped one's, as `NAME:import`. `NAME:import@SNAPSHOT`, also with `:since=`, opened its snapshots.

**Cause.** The check and the open each parsed the name, and differently. The check found no volume called `NAME:import`, so nobody had listed or opened it, and an unlisted VM may open such a volume.

**Fix.** `resolveExportName` parses a name and finds its server once, and the check and the open use that result. A name without a server gives an unlisted user no right. Only root and the node's user may use `:import`, and no VM.

**Test.** `TestEachFormOfAnExportNameIsCheckedAsItsVolume` tries each suffix, and fails without the fix.

**Cost.** An unlisted VM that names a missing volume is told that it may not open it, instead of that it does not exist.
