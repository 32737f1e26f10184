# Tests that do not fail by chance

One test failed in about one run of three, and QEMU had crashed once without explanation. The goal was a suite that passes on 32 cores
and on 2, without retries. The method was to read each test for assumptions about time and order, and to run about twenty test
binaries at once on two CPUs. Most figures below come from a machine with a load average of 40 to 230, so they are upper bounds.

## QEMU's crash

The kernel's log had the faulting instruction: the first load of `memory_region_dispatch_write`, with a null region. The guess was that a TCG CPU
resolves an MMIO access with a stale section index while another CPU changes the memory map, as Linux does when it sizes PCI BARs.

| Guest, without twindisk | Result with QEMU 7.2.22 |
|---|---|
| One shell loop switches PCI decoding off and on, and two others sleep | No crash in 2 runs of 60 s |
| One process switches it, and another keeps writing an APIC register | 3 of 3 runs crash within 21 s: one at the same instruction, two in another device's write handler |
| The same with `maxcpus=1` | No crash in 2 runs of 25 s |

Guests now boot on one CPU, and start the second after the drivers are loaded. `-accel tcg,thread=single` was not tried: as far as we know,
QEMU 7.2 then drops the guest's memory barriers, on which a virtqueue shared with another process depends. conda-forge has no system emulator.

## Autogroup scheduling

Two guests printed nothing for two minutes, while the daemons beside them were quick. Linux shares the CPUs equally among sessions. Each daemon
has its own, but the compiler, every test binary and their QEMUs split the one of `go test`. Guests now get a session each, and the tests that need only
CPU time run under `nice`. A test process can still stall for seconds, so a test must not depend on a short timeout of the product staying unexpired.

## Other causes

| Test | It assumed | Now |
|---|---|---|
| A busy file leaves AIO slots | An order of completions | It pauses the reaper and counts slots |
| 400 dials after a flood | Each connects within 1 s (3 of 9 stressed runs failed, then 0 of 21) | Long timeouts, so the flood cannot expire either |
| Rolling restart of the witness | 2 s for a member to inherit the ID, and 3 s for an election (2 of 6, then 0 of 38) | It waits for the ID, and sets a long timeout |
| Restarts of the primary | They beat a `takeover_timeout` of 4 s | A minute, except where a takeover is the subject |
| 40 saturating guests | Each completes a write within 2 s | It samples until each has |
| Comparisons after a load | No write is in flight once the guests have exited | They wait for the last one |
| A truncation is found by `verify run` | Continuous verify is not first | It starts between two windows |
| The same | The recheck of its report repairs no block first | It checks the stored reports, and that the images are equal when the command returns |
| Two fault points in the simulator | One of 8 seeds exposes them, although only 8% and 29% do | 96 seeds for each variant, and 48 |
| The verify cursor survives a restart | Nothing: a node that was not serving did not store it | The product stores it |

The campaign's rare failures were faults of the product too: a restored image that the probes missed, and a false `unclean-restart` report.
One remains a limit of the test. At a load of 230 its guests had opened 37 NBD sessions to a saturated disk, and their requests kept completing, but not within its minute.

## Time

| Change | CPU time saved |
|---|---|
| tcc compiles the Spin verifiers: 0.05 s each instead of 2.8 s, and they search as fast as with `gcc -O0` | 206 s to 74 s |
| The programs are linked once per set of build tags | About 4 s per package |
| The set's model test lists the runs once per seed | 11 s to 3 s |

On two otherwise idle virtual CPUs of the busy machine, `make test` passed in 23 minutes, and kept both busy. An earlier run, whose campaign failed after 56 of 69 faults, took 15.
The same Spin searches took 62 to 90 s of CPU time from run to run, so the machine explains a part of that difference. The campaign is a third of the time, and its profile is flat.
A larger GC percentage
gains nothing in the simulator. Data directories on tmpfs would be cheaper, but would leave Linux AIO untested.
