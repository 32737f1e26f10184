# O33: fleet volumes stops

**Found by** a model that followed reports from the field. **State:** open. No fix has been tried.

**How it shows.** `fleet volumes` silently stops updating at about 900 volumes with long names.

**Cause,** from reading the code. The list is one value, which exceeds the witness's limit of 64 KiB for a request, and `node/node.go` drops the error.

**Next step.** Split or compress the list, and report a failure.

**Test.** The expected failure `O33-fleet-volumes-stops-at-request-limit.py` in `test/knownbugs/scripts`.
