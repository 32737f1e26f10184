# The size of the control plane and the tools

**Problem.** The product was to fall below the 73,827 lines of 0.4.0, with 5,000 lines fewer in the control plane, the witness, the commands and the tools, and without losing a documented behavior or a safeguard.

**Result.** That has failed: those packages kept their size. `membership` and `catalog` are smaller than in 0.4.0, but through the new rules for promotion and images, and not through this search.

| Search | Finding |
|---|---|
| `deadcode`, and a list of unreferenced identifiers | Five functions |
| Coverage of `control` and `metadata` by the simulator, at one seed for each scripted test, and by their own tests | 3,658 of 4,029 blocks run. The rest, apart from `admin`, which was not examined, are error returns, refusals of commands, fault points and what only real processes do. No mechanism is unreachable |
| Reading each package | One second form of the summaries, three ways to map a region, and the saver of the hook's reports |

| Option | Lines | Why it lost |
|---|---|---|
| A catalog of fixed size, in place of the reserve and the spare inode | About 150 fewer | Divergence reports, the hook's queue and discards on a full XFS still need the reserve. So only a part would go, for a new format and its conversion |
| Roaring in place of `rangeset` | 700 fewer | `rangeset` has replaced it for measured reasons |
| systemd's descriptor store in place of `fdstore` | Up to 800 fewer | It exists only under systemd, so `cluster up` and the tests would need both |
| An RPC library in `peer` | | Its calls must run on the event loop and in the simulator |
| One client for the load generator and the product | | The generator checks the servers only while it shares no code with them |
| Smaller types in place of `Pair` and `Machine` | More | Their methods read most of their state, so each part would hold a pointer to the whole. Only `loops`, `regions` and the superblock's state stand alone |

**What would reduce it** is to drop a feature, or to count less:

| Candidate | Lines |
|---|---|
| Conversion from formats 1 to 3, by going through 0.4.0 | A part of `convert`'s 1,700 |
| The load generator, its clients, `demo` and `cluster`, which no node runs | About 5,500 |
| Packages that only tests import | About 1,000 |
