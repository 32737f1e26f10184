# K24: the simulator's oracle excuses too much

**Suspected by** a model that reviewed the checkers ([fourth and fifth reviews](checker-review.md)). **State:** open.

**How it shows.** These excuses could hide a fault of the product:

- `noteAcceptedImage` lets damage to any volume's log excuse the refusal of an image.
- `leavesNoLaterState` knows the peer's syncs, but ignores a later record on the peer.
- Any power loss clears `isEmpty`. It was also found to allow `unverified` on unmarked blocks.
- `mayBeInQuarantine` is true while either node is down.
- The outage test allows `unverified` on any written block.

**Cause.** Each condition is wider than the history that it was written for.

**Tried.** The code of all five was read again, apart from the rule for unmarked blocks, and is as described. None was narrowed, and no fault was planted to see what they hide.
