# Promise check of payloads, forwarding and outdated replicas

The independent checker of [format 5](promise-check-format-5.md) ran again as each of these features arrived, beside fresh seeds of the simulator, the campaign and a part of the damage matrix.
A model that wrote none of the features ran it. The host's load average was 50 to 340 on 22 CPUs, so nothing here is a measurement of time.

## What is new in the check

| Promise | Check |
|---|---|
| An acknowledged write is in the image or the log of each listed node | After half of the crashes, `volume complete` and then the raw image. After the others, reads that follow the start's own replay |
| An idle pair's images become complete | `payload_bytes` is 0 within 5 s, and both images are then right and equal. The promised 100 ms were not measured |
| A role change fails no request | Role changes in bursts and floods, in which any error is a finding. 19 rounds, before forwarding was merged |
| One writer, on either node | URIs on the secondary and role changes, among kills, pauses, cuts, power losses and disk faults |
| One failed image loses nothing | Failing writes and syncs of one image, on either node or both, with power losses, role changes and cuts |

It detected 6 of the 8 fault points that were tried on 1656ab63: `acknowledge-before-done`, `no-freeze-copy`, `read-without-lease`, `zeroing-not-durable`, `flush-before-publication` and `scan-ignores-payloads`.
**It missed `checkpoint-drops-payloads` and `image-write-before-release`,** in 3 and 2 rounds. So it says little about the log's replay rules, which rest on the simulator.

## Results

| Check | Commits | Result |
|---|---|---|
| The checker | 3a4dd3c1 | 30 rounds, 62,262 writes, 119,221 reads and 31 power losses, without a finding |
| | Nine, with that one | 270 rounds, 917,352 writes and 251 power losses, without wrong data |
| Fresh seeds | 3a4dd3c1 | None fails of 896 plain ones, 1,536 with three storage faults, and 384 of attachments |
| | 43391a2f | 3 fail of 3,584, 2,880 and 1,280 |
| | Twelve, with those | 13 of 40,320, 37 of 32,064 and 0 of 15,488 |
| The campaign, with all kinds | 37f0f296; 1656ab63 | 170 of 170 faults pass; 169 of 170 |
| Its disk faults | 9c1f70f0 | 24 of 24 |
| The damage matrix | 1656ab63 | **Only 1,164 of 4,200 cells ran.** 3 lacked a report, and none returned wrong data |
| Earlier bugs' scripts: those of lost data, and some of hooks and saves | d46ba53d | None is back, apart from the stated assumptions and refusals. Those of O19 and O20 lacked the package |

| Finding | Found by | State |
|---|---|---|
| [L378](../bugs/L378-replaced-image-hides-outdated.md): an outdated replica with a replaced image serves old data | 1 of 2,880 seeds with three storage faults. Real processes confirmed it | Fixed, and confirmed with real processes |
| [L370](../bugs/L370-stale-saves-admitted.md) and three more admissions of a stale save | Variants with QEMU | Fixed |
| A demotion repeats a completed request, so a stop hangs for 30 s | 1 of 170 faults of the campaign | Fixed. 48 further such stops passed |
| A clean stop keeps the last write's payload, whose replay hides damage from the reports | The three cells | Fixed for an idle pair, and not run again here. Under load, a stop still leaves the last payloads |
| An NBD handshake waits while writes are held | The script of L31 | Fixed, and the script passes |

The checker's other findings came from the load. Three floods outlasted its 40 s. Floods took as long without the payload path, and it now requires a reply every 30 s instead.
Four times `can_fail_over` took 65 to 70 s, against the promised 60. In the one that was traced, an image check of 2 GB of sparse volumes took 52 s.

## Not checked

- **Outdated replicas are the least tested part.** Two bugs with wrong data, L300 and L378, each showed in one seed, and only about 12,000 fresh seeds have run on that code.
- The other failing seeds were waits, failed reads, and reports that the oracle does not expect or misses. Most were not traced. Seed 931000155 still fails a read after L378's fix.
- Linux guests, hooks and libvirt, the role's return, a start without a disk, a separate log directory, and real packet loss.
