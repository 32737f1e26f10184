# S560: a flood of TLS handshakes on the replication port stalls the guests

**Open.** It needs a host that reaches port 7420, which the manual opens only between the two nodes. It needs no valid certificate.

## Evidence

In one run with [the method of the control API](../design/control-api.md#hostile-requests), 50 connections repeated a handshake that the node refuses, about 1,700 times a second.
The guests' write p99 rose from about 5 ms to 5 s. The pair stayed in sync, without a new term.

## Cause

`TCPNetwork.Accept` bounds the pending handshakes, but not their rate.

## Why it is not fixed as on the other ports

Those accept 50 connections a second, and leave the rest in the kernel's queue. Here the peer would wait in that queue too, and a flood would turn a reconnect or a restart into an exclusion or a failover.
A fix must limit each source address by its failed handshakes, and never delay the peer, which may share an address with others behind NAT.
