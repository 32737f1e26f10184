# S56: dead first name server

**Found by** a model that followed reports from the field. **State:** open. No fix has been tried.

**How it shows.** With host names and a dead first name server, a restart fails over, and the nodes never reconnect.

**Cause,** from reading the code. The dial timeout of 1 s in `transport/tcp_network.go` includes the lookup, and the resolver asks its second server after 5 s.

**Next step.** Give the lookup its own timeout.

**Test.** The expected failure `S56-dead-first-name-server-prevents-reconnect.py` in `test/knownbugs/scripts`.
