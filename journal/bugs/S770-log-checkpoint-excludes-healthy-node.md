# S770: a checkpoint of many volumes stalls guests, and excludes a healthy node

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open. No fix was tried.

**How it shows.** 400 volumes, 20 of them busy, on equal disks with writes of 15 ms. Guests stalled for 1.7 to 10.7 s, and a healthy node was excluded as stalled, in 2 of 2 runs. It also showed once with 200 volumes at 2 ms.

**Cause.** A checkpoint stores every volume, idle ones too, two at a time, and outlasts the log's spare quarter. `MakeRoom` counts none of its steps as progress.

**Proposed fix.** Count those steps, skip unchanged volumes, and store more at once.
