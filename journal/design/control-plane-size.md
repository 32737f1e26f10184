# The size of the control plane and the tools

**Problem.** The product was to fall below the 73,827 lines of 0.4.0, with 5,000 lines fewer in the control plane, the witness, the commands and the tools, and without losing a documented behavior or a safeguard. The count is of the Go files in `cmd` and `internal`, without tests.

**Result.** That has failed twice. A search for dead code found almost none. Rewriting then saved 430 of 80,734 lines, and 795 more left the count by a move.

## What rewriting saved

| Step | Lines |
|---|---|
| `admin.Service` is one table of methods, from which the control socket's server, its client and the tests' fake derive | 205, of which about 45 in the fake |
| Shared waits (`base/delay`), one size type for flags and configuration, one printer of tables, `os.Process` and `procfs` in place of own code | About 165 |
| Files of one function joined the file of their subject | About 90, mostly imports |
| Wrapping the new lines at 120 columns | 29 more |
| Not a gain: the six packages that only tests import moved to `test/support` | 795 |

A method used to be declared in five places: the interface, the method names, the client, the server and the fake. It is now one field with its name, arguments and access as tags, and one line in the node. The encoding is unchanged. A control API over TLS can derive its routes, roles and description from the same fields.
A table of generic `Method[Request, Reply]` values would need no reflection, but would have changed hundreds of calls, and needs a request type for each method.

## Why there is no more

The estimate assumed layers that copy, and encoders that a library replaces. About 35,000 lines were read for that: all of the daemon, the commands, the witness and the tools, and most of `control` and `serve`.
Nearly every branch handles a fault that has a test or a fault point. The only layer that copied was the control socket.

| At 80,600 lines in 661 files | Lines |
|---|---|
| Blank | 7,462 |
| Package clauses and imports | 6,643 |
| Comments | 5,690 |
| A closing brace alone | 5,304 |
| Other code, with 1,532 tests of `err != nil` | 55,509 |

| Search | Finding |
|---|---|
| `deadcode`, and a list of unreferenced identifiers | Five functions, and a type of 190 lines in the load generator's client that only tests use |
| Coverage of `control` and `metadata` by the simulator, at one seed for each scripted test, and by their own tests | 3,658 of 4,029 blocks run. The rest, apart from `admin`, which was not examined, are error returns, refusals of commands, fault points and what only real processes do. No mechanism is unreachable |
| The 200 largest of 531 pairs of similar text that are new since 0.4.0 | Outside tests: imports, struct tags and constants, and no logic |
| Code for earlier releases | It converts stored data, or keeps VMs running through the upgrade from 0.4.0 |

| Option | Lines | Why it lost |
|---|---|---|
| A generic `Offload` with a result, and one way for the catalog to inspect a closed replica | 3 fewer, when built | The helpers are as long as what they save at their calls |
| Metrics from a table or from struct tags | | Each metric is one line already |
| No roles in etcd, since the witness's gate could also confine reads | About 170 fewer | A mistake in the gate would then expose every pair's record |
| A log of divergences that is rewritten whole | | Each change would write up to 13 MB |
| A catalog of fixed size, in place of the reserve and the spare inode | About 150 fewer | Divergence reports, the hook's queue and discards on a full XFS still need the reserve. So only a part would go, for a new format and its conversion |
| Roaring in place of `rangeset` | 700 fewer | `rangeset` has replaced it for measured reasons |
| systemd's descriptor store in place of `fdstore` | Up to 800 fewer | It exists only under systemd, so `cluster up` and the tests would need both |
| An RPC library in `peer` | | Its calls must run on the event loop and in the simulator |
| One client for the load generator and the product | | The generator checks the servers only while it shares no code with them |
| Smaller types in place of `Pair` and `Machine` | More | Their methods read most of their state, so each part would hold a pointer to the whole. Only `loops`, `regions` and the superblock's state stand alone |

**What would reduce it** is to drop a feature, or to count less:

| Candidate | Lines |
|---|---|
| The load generator, its clients, `demo` and `cluster`, which no node runs. The package ships them | About 5,600 |
| Conversion from formats 1 to 3, by going through 0.4.0 | A part of `convert`'s 1,700 |
| Hooks that move the VMs with the role, beside those for each VM | Not counted; they reach `hooks`, `node`, `holder` and `pair` |
| The import of 0.4.0's run directory, once no upgrade starts there | Not counted; `holder/import.go`, and `upgrade.go` in `attachment` and `vmhistory` |

## The manual

`docs/` went from 40,800 to 28,000 words, against an aim of 26,000. Backups and the other new features then brought it to 30,000. Of the difference, 3,100 words only moved: the notes on tests, the load generator and separate machines now stand beside their code.
The rest came from stating each fact once, and from starting each page with its task. The two pages of the format became one of under 2,500 words. What remains is mostly steps, limits and reasons, and 3,100 generated words.
