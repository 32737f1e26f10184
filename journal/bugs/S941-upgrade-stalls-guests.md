# S941: an upgrade from 0.5.0 stalled the guests for 11 s

**Fixed,** and never released. Found by a model that wrote none of the code.

A new frame type had renumbered `Done`, while the protocol's version stayed 5. So a node of 0.5.0 connected to a later one, stalled a write for 10.7 s, excluded it, and connected again.

**Fix:** the protocol has version 6, so the two refuse each other, and the runbook for mixed versions applies.
The format has version 6 as well, because 0.5.0 would drop bitmaps, serial numbers and VM definitions. Format 5 is a subset, so it needs no conversion and no clean stop.
The frozen archives of format 5 had been written by an unreleased build, and now come from the released program.

**Test:** `TestUpgradeFromEarlierRelease` also starts from 0.5.0, under a Linux guest.
