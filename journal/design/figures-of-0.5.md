# The runs behind the figures of 0.5.0

`bench/compare.sh` on commit c0b1eed0, on an otherwise idle 32-vCPU AMD EPYC VM, with the systems in turn. Each cell lists every run, in µs. Every run held its rate. Runs last 20 s, and those of T16 8 s.

| Row | System | p50 | p99 | p99.9 | Write and flush | Cores |
|---|---|---|---|---|---|---|
| T1 | twindisk | 85; 89; 76 | 265; 278; 235 | 475; 449; 369 | 320; 350; 300 | 2.04; 2.03; 2.02 |
| | 0.4.0 | 102; 115; 94 | 383; 427; 294 | 50,921; 1,075; 639 | 696; 844; 553 | 2.01; 2.04; 1.99 |
| | QEMU | 231; 222; 215 | 527; 489; 471 | 810; 691; 663 | 1,041; 949; 935 | 3.07; 3.01; 2.96 |
| T2 | twindisk | 163; 167; 149 | 536; 587; 501 | 753; 888; 774 | 840; 943; 788 | 4.00; 4.04; 3.97 |
| | 0.4.0 | 153; 180; 171 | 497; 553; 515 | 21,676; 1,176; 920 | 782; 852; 808 | 3.93; 3.99; 3.97 |
| | QEMU | 247; 249; 241 | 716; 775; 777 | 1,128; 1,283; 1,239 | 1,192; 1,313; 1,264 | 3.83; 3.84; 3.87 |
| T3-private-4k | twindisk | 184; 189; 185 | 644; 614; 786 | 2,777; 3,719; 4,098 | 656; 698; 762 | 2.53; 2.51; 2.53 |
| | 0.4.0 | 297; 324; 339 | 914; 968; 978 | 2,646; 2,646; 3,326 | 1,552; 1,586; 1,525 | 2.77; 2.78; 2.71 |
| | QEMU | 383; 380; 407 | 786; 747; 828 | 2,179; 1,435; 2,925 | 1,264; 1,224; 1,364 | 2.86; 2.85; 2.98 |
| T3-private-peak | twindisk | 302; 327; 305 | 971; 1,282; 1,186 | 2,374; 5,034; 5,698 | 1,588; 2,337; 1,978 | 4.06; 4.03; 3.92 |
| | 0.4.0 | 430; 433; 452 | 1,306; 1,350; 1,431 | 4,399; 3,840; 4,415 | 1,962; 2,023; 2,249 | 4.31; 4.31; 4.36 |
| | QEMU | 467; 452; 489 | 1,178; 1,157; 1,253 | 1,868; 2,828; 2,558 | 1,726; 1,672; 1,830 | 3.88; 3.67; 3.85 |
| T16-4k | twindisk | 460; 386; 447 | 6,832; 2,267; 4,045 | 29,704; 14,377; 13,206 | 10,355; 2,996; 5,861 | 9.57; 8.85; 9.62 |
| | 0.4.0 | 514; 341; 414 | 5,898; 3,322; 3,475 | 9,888; 8,643; 8,864 | 11,084; 5,808; 6,205 | 7.75; 7.34; 7.48 |

| Ratios of the medians: p99; write and flush; cores | To 0.4.0 | Required | To QEMU | Goal |
|---|---|---|---|---|
| T1 | 0.69; 0.46; **1.01** | 0.7; 0.6; 1 | **0.54**; 0.34; **0.67** | 0.4; 0.4; 0.5 |
| T2 | **1.04; 1.04; 1.01** | 0.9; 0.8; 1 | **0.69; 0.66; 1.04** | 0.5; 0.5; 0.7 |
| T3-private-4k | 0.67; 0.45; 0.91 | 0.7; 0.6; 1 | **0.82; 0.55; 0.88** | 0.5; 0.4; 0.7 |
| T3-private-peak | **0.88; 0.98**; 0.94 | 0.85; 0.75; 1 | **1.01; 1.15; 1.05** | 0.5; 0.5; 0.8 |

Bold figures miss their target.

Three attempts to time `T3-shared-4k`, `T3-private-uniform` and `T3-private-commit` together exceeded their timeout of 150 s, and left no result. About 125 s were expected, and the cause was not examined.
Each was followed by a pair of T16's runs, which it may have disturbed.

The disk rows of [the earlier series](cost-of-format-5.md) may have had a log of 8 MiB, since the benchmark created its pair without volumes. They are not comparable with these.
