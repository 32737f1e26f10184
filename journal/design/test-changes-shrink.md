# Tests changed with the table of control methods

No test was deleted, and no check was loosened.

| Test | Change | Reason |
|---|---|---|
| Those of `rpc`, `importer` and `cmd/twindisk` that start a server | They pass `fake.ListMethods()` | `admin.Service` is a struct of functions, and no interface |
| `rpc`'s tests of raw requests | They name a method by its string | The constants are gone |
| The fake in `rpctest` | It derives its methods from `admin.Service` | It repeated each of them |
| `TestCommandReferenceIsCurrent` | An unset size is `0`, and not `0B` | Flags use the configuration's size type |
| Every importer of `blocktest`, `logtest`, `peertest`, `rpctest`, `replicatest` or `qemutest` | The import path | They are in `test/support` |

`TestRequestsKeepTheirEncoding` and `TestSecondaryWithoutPeerDoesNotReportVMsAsDown` are new.
