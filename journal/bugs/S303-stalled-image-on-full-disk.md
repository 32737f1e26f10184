# S303: an image that took no writes on a full file system filled the log

**Found by** a review of the code, and then reproduced. **State:** fixed. No release had it.

**How it showed.** A checkpoint frees the log of a failed image's payloads by storing them, up to 8 MiB, in the volume's state. Only 32 KiB of that is allocated in advance.
On a full file system they stayed in the log. Once the ring was full, the other volumes waited for 5 s on a secondary, and for over 60 s on a primary.

| Option | Verdict |
|---|---|
| Allocate room for each volume's share | 32 MiB for each volume, in four areas |
| Drop the payloads of an outdated replica | An idle volume's replica does not become outdated, and a secondary cannot ask for that |
| Append the payloads to the log again, under their positions | Chosen. It needs no space and no peer, and they take at most an eighth of the ring |

**Test.** `TestFailedImageOnFullDiskStopsNoOtherVolume`, with the fault point `old-payload-holds-log`.
