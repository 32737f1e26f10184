# O25: node check passes unusable configuration

**Found by** a model that tested the hosts and hooks. **State:** open. No fix has been tried.

**How it shows.** `node --check` passes addresses and directories with which the daemon cannot start.

**Cause,** from reading the code. It tests no address, and assumes that a start can create a missing directory.

**Next step.** Test both.

**Test.** The expected failure `O25-node-check-passes-unusable-configuration.py` in `test/knownbugs/scripts`.
