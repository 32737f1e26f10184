# L46: a change of the volumes stretched verify beyond its period

**Found by** a model that tested the disks.

**How it showed.** After other volumes were deleted or grown, damage was reported after 1.3 to 1.4 times `verify_period`.

**Cause.** Each cycle was spread over 5/6 of the period, by the current volumes. A change moves a block to another time within the cycle, and nothing looked at when the previous cycle had compared it.

**Fix.** The cursor already stores where the previous cycle was at 16 times. Each segment between them now has a deadline, 15/16 of the period after its start,
and the rate is at least what the most urgent one needs. The limit of 8 times the planned rate stays. It suffices, because it covers all volumes in 2/16 of a cycle,
and a cycle on time is 2.2/16 ahead of the period at the end of each segment.

**Cost.** After such a change, or after a cycle that ran late, a part of the next cycle is faster than planned. No format changes.

**Test.** `TestChangeOfVolumesDelaysNoComparisonBeyondThePeriod` in `internal/verify`.

**Rejected.** Keeping the previous cycle's rate, which helps after a deletion, but not when new blocks precede the old ones.
