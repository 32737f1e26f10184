# Logging and certificate expiry

## A log that cannot block

**Problem.** Event loops wrote to standard error. Once its reader stopped and the pipe was full, the next record stopped all I/O.
etcd logs from Raft's goroutines in the same way, and Go ends a process that writes to a standard error without a reader.
A replaced device logged 4,096 errors in 2 s.

| Option | Result |
|---|---|
| `O_NONBLOCK` on standard error | Not tried. Other processes share the flag, records could be cut, and it does nothing for a file |
| A bounded queue with one writing goroutine | Chosen. A kill can lose the last records |
| Merging equal records | Not tried. The flood's records differ in their offsets |
| Merging by message, after a burst of 40 | Chosen. The replaced device now logs 40 and 42 errors on the two nodes. Each of 40 volumes still gets its own line |

Records below the warning level are not merged, because they are the sequence of state changes that explains an incident.

## Watching the witness's certificate

The nodes' connections to the witness last for months and reach only one member, so their handshakes show neither a renewal nor the other
members. Each node therefore performs its own, every 10 minutes. The peer's expiry comes with the heartbeat, since a bare handshake
with the replication port would be logged there as a rejected connection.

Polling the node's own files every 2 s was the first design. An existing test requires the metric to follow a renewal at once, so each
status now reads them, and uses the previous result after 200 ms.
