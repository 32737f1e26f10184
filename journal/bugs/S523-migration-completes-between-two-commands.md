# S523: `qemu-vms` misread a migration that completed between two monitor commands

**Found by** one failure in about 170 migrations on a busy host, and by reading. **State:** fixed.

| End | What happened | Fix |
|---|---|---|
| Source | `info status` preceded the completion, and `info migrate` followed it. `vms migrate` failed with "the migration has completed", and left the source's process | The status is read again, and `finish-migrate` means that the migration goes on |
| Destination, by reading | With the same order, a migration of over 60 s looked like one to which no source had connected. The check ended the VM that had just arrived | A completed migration counts like an active one |

The tests in `packaging/hooks/completing_migration_test.go` script the monitor, and fail with the earlier hook.
