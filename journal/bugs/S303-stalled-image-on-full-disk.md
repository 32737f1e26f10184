# S303: an image that takes no writes on a full file system can fill the log

**Open.** From the code. `TestCheckpointOnFullDiskLeavesPayloadsInLog` shows that the payloads survive; no test wraps the log in that state.

A checkpoint frees the log of a stalled or failed image's payloads by storing them, up to 8 MiB, in the volume's state. Only 32 KiB of that is allocated in advance.
If the data directory's file system is full too, they stay in the log. Once the ring is full, the node's other volumes wait, until space is freed, the image recovers or the node is excluded.

To fix it, allocate room for one node's share of payloads in advance, or drop the payloads of a replica that both nodes have recorded as outdated.
