
**After the fix of [S164](bug-S164-scattered-resync-stalls-guest.md).** The finder's script allows 24 s for the resync after an outage of 8 s. It took 24.1 s on an idle machine, 20.8 and 24.1 s on a lightly loaded one, and 96 s on an overloaded one.
So the bug shows again at the script's limit. It has no expected failure, since that would not fail reliably.
