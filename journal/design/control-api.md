# The control API over TLS, and `fleet restart`

## Problem

A trial by an operator with 400 pairs found that billing had nothing to call. To add a customer, one had to find the primary and log in with full rights,
and an upgrade was a manual procedure for each pair. The control socket already spoke HTTP and JSON, and `admin.Service` was already one table of methods.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Server | The socket's router on a second listener. Each row of the table has its least role, and no tag means operator | A REST layer would describe every method twice. A central gateway would be one more service, with every pair's rights |
| Role | The certificate's common name, with the client's name as its organizational unit | etcd takes the common name as its user, so the existing operator certificate needs no change, a named operator reaches the witness, and every other role is refused there without new code |
| Clients' files | `clients.d/NAME/`, which no pair can be called | Directories called after the roles would reserve two pair names, and could not tell two callers apart |
| Values that need more rights | `CheckProvisioning` on the decoded request | A check of the JSON text would miss `"PATHS"`, which Go also accepts |
| Response | Over TLS, one message with an HTTP status, unless the client asks for the stream | The stream is always 200, and has an empty message every 100 ms |
| Repeating | Absolute values. The two toggles got a target: `become-primary`, and `destination` for a migration. `restart` names the daemon that it ends | Idempotency keys would have to be replicated to outlast a failover, which is when they matter |
| Finding the primary | The witness's record, and the address in the node's report. `--node HOST:PORT` needs neither | A list in `fleet.toml` would be stale after each `init pair` |
| Description | A test generates it from the table and the Go types, so the product has no code for it. `test/api` sends each method twice, as each role, and checks every reply against the file | A file written by hand drifts. `openapi-spec-validator` 0.9.0 accepted the generated one, in a single run |
| Restart | The daemon runs the installed program's `node --check`, and stops cleanly. Under systemd it exits, and elsewhere it calls `exec` | Always `exec` would ignore a changed unit. Always exiting would end a node of `cluster up`. Asking systemd needs root |
| Resuming | `--resume TIME` skips each daemon whose uptime is shorter than the time since then | A state file can be lost or wrong. The nodes' start times would depend on their clocks |

`volume import` and `backup` move data through the node's NBD socket, whose clients are identified by their processes. They stay local, so billing cannot import an image.

Opening `start-vm` to a lesser role exposed that it passed any name to the hook. Without the hook service, an empty one would start all VMs, and `../x` would read a definition from any directory. Both are now refused, as are control characters.

## Hostile requests

The first version bounded the size and the time of a request, the pending connections (128) and each role's calls (64). **The guess that this protects the guests was wrong:** nothing bounded the rate.

One pair with 40 volumes ran `peak` at 20,000 writes/s on tmpfs. It shared 12 CPUs of a busy 32-vCPU VM with the guests and the hostile client, which is why even the baseline is slow.
The client had a provisioning certificate, and opened its next connection as soon as one ended. Each cell has the write p99 in ms of three alternated runs of 7 s.

| Client | Bounds only | With 50 connections a second |
|---|---|---|
| None | 2.5, 3.1, 15.0 | 4.3, 4.6, 5.7 |
| 160 slow connections: silent, half a header, or half a body | 3.4, 4.0, 3.4 | 6.1, 5.0, 3.3 |
| 50 connections with a body or a header of 1 MiB | **6,132, 6,459, 6,078**, at about 1,200 requests/s | 5.6, 7.1, 5.1 |
| 8 loops of `get-status` | **1,103, 1,129, 1,055**, at about 740 requests/s | 6.3, 4.5, 6.2 |

With the limit, the longest write took 35 ms, and 28 ms without a client. A rise of 1 ms in the p99 is within this machine's noise, so these runs cannot exclude one. No profile was taken of the stall.
The price is that a flood now delays other callers, in the kernel's queue. The metrics port has the same limit. The replication port cannot have it: see [S560](../bugs/S560-handshake-flood-stalls-guests.md).

## 25 pairs under load

`cluster up --pairs 25 --witness-members 3 --volumes 4 --volume-size 8M` on tmpfs, with default timeouts. Each pair had
`twindisk-guest --volumes 4 --rate 400 --touched 16MiB --reconnect` over vhost-user, which read everything back at the end. Then `fleet restart --timeout 60s`, and `verify run` on each pair.

| CPUs | `fleet restart` | Writes | I/O errors, wrong reads, failovers, divergences | Each pair's longest write |
|---|---|---|---|---|
| 12 | 24 s, for 50 daemons | 307,253 | 0 | 0.35 to 0.74 s |
| A share of 20, at a load average of 300 | 171 s | 1,762,303 | 0 | Meaningless: the generators were minutes behind. Eight pairs also excluded their starved secondaries for a while |

Neither run had systemd. A test sets `SYSTEMD_EXEC_PID` as systemd does, and starts the next daemon itself.
