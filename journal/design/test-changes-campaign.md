# Changes to the campaign, the fault points and the archives' test for format 5

| Test | Change | Why |
|---|---|---|
| The campaign and `test/history` | Stricter. A power loss of both nodes excuses no acknowledged write, and `judge --both-lost-power` is gone. It may tear only blocks with an unacknowledged write | Every acknowledged write is durable |
| Three unit tests of those excuses | Deleted or reduced to the remaining rule | The excuses are gone |
| The planted faults `dropped-dirty-bit`, `no-degraded-sync` and `skip-peer-sync` | Replaced by `sole-write-not-dirty` and `image-write-not-durable`. The campaign found both, and the six that are unchanged | Their code is gone, or no longer carries data |
| The planted fault `no-epoch-wait` | Removed after 45 faults without a violation | The writes before a flush are durable at their acknowledgement, so the campaign's images did not show the barrier. [Another load](promise-check-format-5.md) did. The simulator still tests it |
| The planted fault `skip-image-check` | Removed for a while, and [found again](campaign-with-vms.md#skip-image-check) | |
| The fault points of `storage/format4` and of its write path | Deleted with that code | |
| `renewal-keeps-checkpoint`, `ignore-lease-checkpoint` | They now name unit tests of `membership` | Their simulator tests pass without the rule, presumably because the log's position exposes the same restores |
| `serve-with-untrusted-catalog`, `stop-overtakes-witness-checkpoint`, `skip-sync-before-exclusion` | Their tests passed without the rules. The last two have new histories, and the first rule was redundant | [Details](campaign-with-vms.md#three-rules-without-a-test) |
| `TestRefusedExclusionWaitsForPeerSwap` | Restored | It had gone with a file of promotion tests |
| `TestReleasedFormats`, format 1 | It allows an ended `no-good-copy` report inside the accepted region | The check of the image reports a block there by itself if it runs before the region's comparison. The report is true, and appeared once under load |
