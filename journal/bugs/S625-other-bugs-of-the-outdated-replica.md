# S625 and others: the remaining bugs of the outdated replica

Models that wrote none of the code found these on 0.5.0. Each was a missing exception for a listed node with an outdated replica, and ended [with that mechanism](../design/no-outdated-replica.md).
`test/simulation/image_failures_test.go` has the behaviour that replaces it.

| ID | How it showed | Cause | The finder's script now |
|---|---|---|---|
| S625 | An image that failed slowly stalled its guest for 40 s | No node was dropped beside an outdated replica | Passes |
| S626 | The growth of a volume kept its failed node excluded | The extension's error ended each connection | Fails, since it requires the withdrawn promise. Its port ends the fault, and passes with a data check after a failover |
| S627 | Replacing the failed image stopped the pair | Two conditions combined into a rollback | The port, in which the role has moved, passes |
| S628 | The moved current image was no source | Its node was excluded, and its image replaced | Passes |
| S686 | A save ID blocked `repair --accept-loss` | Clearing it was a write to the outdated replica | The node no longer takes over. The port, with `promote --force`, passes |
| S756 | A moved image stayed unreadable | The end of its resync was skipped | Passes |
| O623 | `verify run` passed a volume that it had skipped | An outdated volume counted as deleted | Passes |
| O631 | Verify skipped a cycle | The same | Passes |
| O633 | A returned image resumed late | Two delays added up | Passes, but waits for a message that no longer exists, so it shows nothing. The promise is withdrawn |
| O751 | `status` hid an offline volume | The outdated replica's problem replaced it | Passes |
| O820 | A readmission raised false reports | Verify began between its two stores | The port, which waits for the offline image instead, passes |
