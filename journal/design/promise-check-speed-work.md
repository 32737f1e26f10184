# The check of the speed work

Three models that wrote none of the code read the changes after bbcee094, and ran the real programs on a busy host. They found S1120, S1121, S1122 and S1140, which those changes had caused and which are fixed, and S1160, S1161 and S1162, which are older and open.
None of them tested the fixes of S1121, S1122, S1180, O1290 or O1291. S1140's script passes after its fix.

| Check | Result |
|---|---|
| A checker of clients' histories, 343 rounds on builds up to 275d0e3c | Three rounds raised the first two leads below. Its alarms about `volume complete` were left aside: most had a stopped witness, or predate that command's present refusals |
| `TestRandomFaults` and `TestRandomImageFailures`, 5,000 fresh seeds each from 9200000, on 1fb803c4 | None failed |
| 271 of the 555 simulator tests with 80 seeds | 235 passed, 35 did not end in time, and one failed: S1181 |

## Leads that were not reproduced

- **One block lost its acknowledged content, and was reported as `no-good-copy`.** A sole node had acknowledged a write, its image then failed all I/O, and a second write to that block failed. The peer had only an older version.
  Probably that write tore the only current copy. That is not confirmed, and an intact block that stays unreadable is not excluded.
- Two recoveries after a power loss took over 75 s, at a load average of 100 to 200. Eight repeats took 12 to 15 s.
- In two upgrades whose starts took 20 s or more, a second writer was admitted. The reservation of 10 s for a client that is no VM had probably expired.
- With 500 loaded volumes on three CPUs, `can_fail_over` returned 12 to 24 s after a crash, and the memory reached 709 MiB.
- By reading, a primary that resigns over a slow or hung disk hands over before it suspends its VMs, as in S1180.
