# K22: bounded memory at 2 GB/s has never been shown

**Suspected by** a model that compared the manual with the requirements. **State:** suspected.

**How it shows.** No test has driven a pair at the required 2 GB/s. The stress test held at 700 MB/s. The [verify cycles over 4 TB](../design/full-size.md) ran beside 2,000 writes/s, and so do not show a whole cycle beside the full load of the guests.

**Cause.** No fault is known. The evidence is missing.

**Tried.** A model that checked the promises drove one pair on tmpfs and loopback at 2,446 MB/s for 40 s, once. The node used 220 MiB of anonymous memory, and the longest stall was 29 ms.
A long run, and the verify cycle, need dedicated machines with disks and a link of that speed.
