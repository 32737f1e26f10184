# The runs behind the figures of 0.5.0

## T2 on commits c31727fc and 4868f790, alternated

T2's p99 was 489 µs on commit 02745633 and 553 µs on 0bf61d63, in separate series (below). To test for a regression, `bench/compare.sh` alternated two commits on one otherwise idle 32-vCPU AMD EPYC VM. Each cell lists every run of 15 s, in µs. Every run held its rate.

| Commit | p50 | p99 | p99.9 | Write and flush | Cores |
|---|---|---|---|---|---|
| c31727fc | 180; 183; 212; 204; 179 | 563; 556; 655; 598; 563 | 802; 807; 1,042; 854; 802 | 925; 917; 1,076; 976; 918 | 4.04; 4.05; 4.28; 4.24; 4.07 |
| 4868f790 | 148; 183; 183; 188; 182 | 481; 558; 563; 629; 559 | 715; 800; 847; 1,105; 922 | 767; 935; 902; 1,026; 904 | 3.85; 4.13; 4.07; 4.15; 4.10 |

The medians of p99 are 563 and 559 µs, which shows neither a regression nor a gain. One commit's runs span 481 to 629 µs, more than the difference between the two series. Commit 02745633, which precedes c31727fc, was not part of this comparison.

## Commit 0bf61d63

`bench/compare.sh` on an otherwise idle 32-vCPU AMD EPYC VM, with the systems in turn. Each cell lists every run of 20 s, in µs. Every run held its rate.

| Row | System | p50 | p99 | p99.9 | Write and flush | Cores |
|---|---|---|---|---|---|---|
| T1 | twindisk | 86; 95; 83 | 254; 324; 247 | 378; 708; 371 | 327; 425; 305 | 1.97; 2.01; 1.97 |
| | 0.4.0 | 129; 121; 118 | 421; 441; 485 | 784; 16,200; 1,177 | 759; 852; 895 | 2.10; 2.04; 2.02 |
| | QEMU | 221; 237; 222 | 512; 538; 516 | 800; 881; 784 | 1,002; 1,041; 997 | 2.99; 3.13; 2.99 |
| T2 | twindisk | 181; 179; 158 | 562; 553; 506 | 807; 805; 742 | 921; 904; 827 | 4.07; 4.05; 3.91 |
| | 0.4.0 | 167; 184; 221 | 511; 585; 677 | 1,079; 20,700; 4,053 | 794; 934; 1,096 | 3.95; 3.98; 4.08 |
| | QEMU | 252; 264; 227 | 773; 850; 669 | 1,349; 1,930; 1,199 | 1,319; 1,443; 1,129 | 3.89; 4.18; 3.77 |
| T3-private-4k | twindisk | 192; 203; 201 | 531; 621; 573 | 2,417; 3,506; 2,322 | 680; 795; 675 | 2.60; 2.60; 2.61 |
| | 0.4.0 | 351; 349; 351 | 1,273; 1,160; 1,069 | 15,600; 4,147; 2,714 | 1,977; 1,833; 1,735 | 2.80; 2.80; 2.78 |
| | QEMU | 374; 382; 399 | 746; 782; 812 | 1,335; 2,216; 1,224 | 1,213; 1,268; 1,340 | 2.82; 2.85; 2.86 |
| T3-private-peak | twindisk | 331; 300; 260 | 1,096; 1,133; 810 | 4,219; 4,735; 3,363 | 1,653; 1,571; 1,140 | 4.18; 4.06; 3.72 |
| | 0.4.0 | 398; 434; 510 | 1,266; 1,397; 1,757 | 3,387; 5,304; 6,275 | 1,921; 2,179; 2,753 | 4.28; 4.31; 4.51 |
| | QEMU | 527; 463; 446 | 1,347; 1,178; 1,154 | 2,273; 1,891; 3,295 | 1,947; 1,711; 1,637 | 4.06; 3.69; 3.66 |

| Ratios of the medians: p99; write and flush; cores | To 0.4.0 | Required | To QEMU | Goal |
|---|---|---|---|---|
| T1 | 0.58; 0.38; 0.97 | 0.7; 0.6; 1 | **0.49**; 0.33; **0.66** | 0.4; 0.4; 0.5 |
| T2 | **0.95; 0.97; 1.02** | 0.9; 0.8; 1 | **0.72; 0.69; 1.04** | 0.5; 0.5; 0.7 |
| T3-private-4k | 0.49; 0.37; 0.93 | 0.7; 0.6; 1 | **0.73; 0.54; 0.91** | 0.5; 0.4; 0.7 |
| T3-private-peak | 0.78; 0.72; 0.94 | 0.85; 0.75; 1 | **0.93; 0.92; 1.10** | 0.5; 0.5; 0.8 |

Bold figures miss their target. Both `peak` rows have worse ratios than on commit 02745633. The ranges of the two series overlap, and the two commits were not alternated, so this does not show whether the code became slower.
Run by run, T2's p99 was 1.10, 0.95 and 0.75 times 0.4.0's. [The limits of the write path](limits-of-the-write-path.md) has the attempts on the missed figures.

A second series had runs of 4 s, on another VM of that kind. T14-4q's latencies are those of reads.

| Row | System | p50 | p99 | p99.9 | Write and flush | Requests/s | Cores |
|---|---|---|---|---|---|---|---|
| T5-peak | twindisk | 277; 251; 238 | 809; 746; 767 | 1,244; 3,174; 3,054 | 1,251; 895; 925 | 1,995; 1,995; 1,995 | 0.79; 0.74; 0.70 |
| | 0.4.0 | 278; 308; 270 | 776; 1,102; 813 | 1,782; 3,891; 2,380 | 1,220; 1,238; 1,011 | 1,995; 1,995; 1,995 | 0.57; 0.60; 0.56 |
| T3-private-commit | twindisk | 247; 233; 278 | 636; 631; 696 | 2,892; 2,882; 1,373 | 589; 580; 670 | 23,100; 23,900; 21,500 | 4.08; 3.85; 4.01 |
| | 0.4.0 | 322; 321; 303 | 724; 788; 673 | 1,480; 5,370; 1,239 | 991; 956; 916 | 16,400; 16,500; 16,900 | 5.17; 5.14; 5.26 |
| T6-private | twindisk | 7,217; 7,307; 7,057 | 29,300; 26,000; 28,000 | 107,000; 119,000; 111,000 | | 142,000; 149,000; 145,000 | 11.82; 11.80; 11.40 |
| | 0.4.0 | 11,300; 12,800; 11,400 | 19,000; 24,100; 19,200 | 22,200; 29,500; 22,400 | | 114,000; 99,300; 113,000 | 12.99; 12.25; 12.97 |
| T6-volume | twindisk | 1,425; 1,228; 1,263 | 2,382; 2,025; 2,093 | 4,057; 3,629; 4,522 | | 84,200; 98,600; 94,700 | 5.38; 5.38; 5.40 |
| | 0.4.0 | 1,528; 1,672; 1,623 | 2,556; 2,652; 2,509 | 7,029; 5,505; 4,850 | | 79,900; 73,600; 76,300 | 4.94; 4.91; 4.91 |
| T14-4q | twindisk | 593; 783; 520 | 1,229; 1,522; 1,040 | 1,517; 1,770; 1,206 | | 185,000; 153,000; 214,000 | 2.10; 2.08; 2.11 |
| | 0.4.0 | 536; 524; 492 | 1,199; 1,039; 1,065 | 1,345; 1,322; 1,206 | | 200,000; 209,000; 224,000 | 2.08; 2.07; 2.08 |

| Row | Measures | Ratios of the medians to 0.4.0 | Required |
|---|---|---|---|
| T5-peak | p99; cores | 0.94; **1.30** | 1; 1 |
| T3-private-commit | p99; write and flush; cores | **0.88; 0.62**; 0.78 | 0.7; 0.6; 1 |
| T6-private | Writes/s per core | **1.45** | 1.5 |
| T6-volume | Writes/s | **1.24** | 1.25 |
| T14-4q | Reads/s | **0.89** | 1 |

The host withheld over 0.1 cores in 0.4.0's second run of T6-private. In the rows with one volume, verify read nothing during the measurement, except 111 MB/s in twindisk's second run of T6-volume. It read 52 to 68 MB/s in all other runs of twindisk and 0.4.0.

## Commit 02745633

`bench/compare.sh` on an otherwise idle 32-vCPU AMD EPYC (Zen 3) VM, with the systems in turn. Each cell lists every run of 20 s, in µs. Every run held its rate.

| Row | System | p50 | p99 | p99.9 | Write and flush | Cores |
|---|---|---|---|---|---|---|
| T1 | twindisk | 107; 95; 90 | 308; 275; 259 | 537; 472; 429 | 390; 335; 326 | 2.15; 2.10; 2.03 |
| | 0.4.0 | 153; 128; 107 | 627; 425; 352 | 24,400; 16,900; 720 | 1,104; 777; 633 | 2.04; 2.03; 2.00 |
| | QEMU | 244; 223; 233 | 563; 478; 502 | 856; 677; 740 | 1,091; 932; 998 | 3.21; 3.07; 3.17 |
| T2 | twindisk | 161; 154; 149 | 511; 489; 472 | 706; 721; 703 | 815; 767; 746 | 3.91; 3.87; 3.87 |
| | 0.4.0 | 186; 178; 179 | 574; 563; 544 | 885; 35,600; 1,323 | 927; 868; 866 | 4.00; 3.99; 3.98 |
| | QEMU | 252; 259; 247 | 739; 761; 701 | 1,166; 1,218; 1,310 | 1,244; 1,273; 1,175 | 3.90; 3.98; 3.98 |
| T3-private-4k | twindisk | 192; 215; 182 | 551; 647; 509 | 4,172; 3,680; 3,770 | 651; 816; 598 | 2.52; 2.59; 2.52 |
| | 0.4.0 | 396; 335; 312 | 1,226; 1,004; 1,038 | 4,366; 3,537; 5,136 | 1,989; 1,668; 1,672 | 2.84; 2.80; 2.69 |
| | QEMU | 390; 392; 354 | 786; 781; 703 | 1,492; 2,572; 1,085 | 1,285; 1,289; 1,157 | 2.94; 2.97; 2.70 |
| T3-private-peak | twindisk | 315; 288; 275 | 1,007; 1,050; 860 | 4,354; 4,588; 4,485 | 1,419; 1,535; 1,226 | 4.13; 4.07; 3.81 |
| | 0.4.0 | 457; 414; 417 | 1,396; 1,046; 1,407 | 5,288; 3,705; 4,313 | 2,177; 1,597; 2,144 | 4.33; 4.47; 4.11 |
| | QEMU | 502; 480; 436 | 1,308; 1,235; 1,101 | 2,329; 2,998; 2,410 | 1,876; 1,732; 1,571 | 3.99; 3.80; 3.60 |

| Ratios of the medians: p99; write and flush; cores | To 0.4.0 | Required | To QEMU | Goal |
|---|---|---|---|---|
| T1 | 0.65; 0.43; **1.03** | 0.7; 0.6; 1 | **0.55**; 0.34; **0.66** | 0.4; 0.4; 0.5 |
| T2 | 0.87; **0.88**; 0.97 | 0.9; 0.8; 1 | **0.66; 0.62; 0.97** | 0.5; 0.5; 0.7 |
| T3-private-4k | 0.53; 0.39; 0.90 | 0.7; 0.6; 1 | **0.71; 0.51; 0.86** | 0.5; 0.4; 0.7 |
| T3-private-peak | 0.72; 0.66; 0.94 | 0.85; 0.75; 1 | **0.82; 0.82; 1.07** | 0.5; 0.5; 0.8 |

Bold figures miss their target. In the second run, T3-private-peak's p99 equalled 0.4.0's. [The workers and the tail](workers-and-the-tail.md) has what stands in the way.

## Further rows on commit 7e4fdd2e

Three alternated runs of 8 s against 0.4.0 (*old*), on a host that withheld more CPU time than above. Cores are those of the primary, the secondary and the kernel.
T6-volume, `commit`, T16's goals and the p99 beside a backup miss their targets. The runs differ too much to show whether tracking costs under 3%.

| Row | System | p50 | p99 | p99.9 | write+flush | writes/s | cores |
|---|---|---|---|---|---|---|---|
| T16-4k | old | 449;447;624 | 4801;4170;7684 | 9282;6713;14.3k | 9224;7373;14.3k | 100k | 4.8+3.13+0.01; 4.56+3.1+0.01; 4.96+3.13+0.01 |
| | new | 373;345;314 | 2722;1170;884 | 14k;9535;2433 | 6042;2263;1718 | 100k | 5.52+3.07+0.01; 5.59+3.08+0.01; 5.52+3.04+0 |
| T3-private-uniform | old | 287;338;350 | 874;1186;1264 | 3039;6062;7012 | 1318;1792;2226 | 10k | 1.04+0.96+0.56; 1.06+0.97+0.63; 1.05+0.98+0.61 |
| | new | 220;207;227 | 883;649;753 | 4727;3006;2959 | 954;687;871 | 10k | 1.05+0.94+0.56; 1.03+0.93+0.52; 1.07+0.94+0.63 |
| T3-private-commit | old | 275;312;310 | 607;705;632 | 3512;1501;2898 | 817;959;865 | 17.7k;16.6k;16.7k | 2.03+1.99+1.16; 2.06+2+1.1; 2.04+2.02+1.21 |
| | new | 244;257;238 | 542;627;590 | 1016;2525;1533 | 553;615;581 | 23.1k;22.4k;23.5k | 2.04+1.03+0.87; 2.03+1.15+0.85; 2.01+1.02+0.76 |
| T3-shared-4k | old | 1123;1287;815 | 3314;10.2k;2365 | 4784;18.5k;3355 | 6820;20.5k;4645 | 10k | 1.37+0.99+0.59; 1.07+0.96+0.51; 1.04+0.99+0.62 |
| | new | 569;477;541 | 1673;1252;1253 | 2367;1929;1738 | 1915;1563;1485 | 10k | 1.02+0.93+0.53; 1.01+0.93+0.53; 1.03+0.92+0.58 |
| T6-volume | old | 1577;1820;1437 | 2404;2785;2277 | 4792;5751;3699 | - | 78.4k;68k;85.4k | 2.13+1.88+0.95; 2.1+1.81+0.92; 2.14+1.9+0.95 |
| | new | 1621;1363;1536 | 2476;2214;2263 | 4151;3498;3420 | - | 76.1k;89.5k;81k | 2.08+1.83+1.12; 2.09+1.93+1.17; 2.09+1.87+1.12 |
| T9-neighbor (all guests; the filter cut the quiet guests' p99) | old | 182;199;157 | 12.8k;13.3k;10.1k | 19.4k;18k;12.7k | 669;726;525 | 23.1k;22.9k;23.8k | 2.95+2.21; 3+2.12; 3.04+2.08 |
| | new | 153;140;150 | 12.3k;9290;9175 | 16.1k;14.1k;11.7k | 370;332;334 | 23k;24.2k;24.4k | 3.03+2.32; 3.07+2.79; 3.05+2.94 |
| untracked-4k | new | 89;85;85 | 307;255;258 | 460;438;447 | 385;313;326 | 20.1k | 1.05+0.93; 1.04+0.93; 1.04+0.93 |
| tracked-4k | new | 79;93;96 | 218;285;369 | 333;487;619 | 275;350;471 | 20.1k | 1.03+0.92; 1.05+0.94; 1.11+0.93 |
| backup-4k | new | 112;115;116 | 904;963;992 | 1677;1672;1667 | 1013;1041;1207 | 20.1k | 1.37+0.91; 1.27+0.91; 1.31+0.91 |
| no-backup-4k | new | 75;84;86 | 223;262;255 | 356;413;373 | 281;317;307 | 20.1k | 1.04+0.92; 1.04+0.92; 1.04+0.93 |

## Commit c0b1eed0, before the rule for payloads and the workers' policy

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
