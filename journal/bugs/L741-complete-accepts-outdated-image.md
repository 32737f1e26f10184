# L741: `volume complete` called an image complete that lacked writes

**Found by** a model that wrote none of the code.

**How it showed.** One device failed its writes, and both nodes lost power. `volume complete` on that node succeeded, although 2,048 flushed blocks were old.

**Cause.** The command checked only whether it could replay the log. It also passed on an excluded, diverged or partly resynced node, and asked the witness only if there were payloads.

**Fix.** It replays as before, so that an operator can still save the images. It then fails if a replica is not current or has `bad` blocks, if the node has a defect, or if the newest record does not list it.
A node that was in sync cannot know of its exclusion, so it needs a witness that confirms the record, or `--force`.

**Cost.** The command exits with an error on a crashed node whose peer has carried on. Two tests expected success there or without a witness: see [the changes](../design/test-changes-bug-round-commands.md).

**What remains.** Without the witness, a sole node cannot know that its peer was promoted by force.

**Tests.** `TestCompletionFailsAfterImageFailure`, `TestCompletionFailsOnExcludedNode` and `TestCompletionFailsOnTruncatedImage`, with the fault points `completion-accepts-excluded-node` and `completion-ignores-condition`.
