# S561: packet loss during a role change stalls guests for a second, and can exclude the former primary

**Open.** It was measured once, and has no test. No data was lost.

## Evidence

[On separate machines](../design/separate-machines.md#release-05-forwarding-role-changes-and-the-log), with 1% loss each way, 6 of 10 runs of `switchover --role-only` stalled the guests for 1.1 to 1.2 s. Without loss, none of 19 reached a second.

- In four, the new primary logged `connect a volume's link: ... i/o timeout` after 1 s, and excluded its healthy peer. It served alone for 0.3 to 1.1 s, and the command succeeded after the resync.
- In two, the control connection timed out in the same way, and the next attempt succeeded without an exclusion.

## Probable cause

A role change opens all of the pair's connections again. Linux repeats a lost SYN only after 1 s, which is when the attempt times out, and one failed link ends the whole session. No packets were captured.

## Possible fixes

Keep the connections across a role change, or start a second attempt after some tens of milliseconds. Neither was tried.
