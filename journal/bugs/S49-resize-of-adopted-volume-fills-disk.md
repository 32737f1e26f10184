# Growing an adopted volume filled both disks

**Found by** a model that tested the operator's commands.

**How it showed.** A mistyped size left no free byte, and the writes of other volumes failed.

**Cause.** The space check covered only thick volumes in the data directory, although every growth that is not sparse writes zeros.

**Fix.** It covers adopted volumes and named files too, each in its own file system.

**Cost and limits.** A growth that fits and is then interrupted still cannot be undone.

**Test.** `TestGrowthOfAdoptedOrNamedVolumeNeedsSpace`.
