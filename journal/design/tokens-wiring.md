# Wiring tokens into the daemon

[Tokens](tokens.md) and [forwarding](forwarding.md) need a store in the log, and front ends that use them. `test/simulation/attachments/harness_test.go` shows the assembly.
