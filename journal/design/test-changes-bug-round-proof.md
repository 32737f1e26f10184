# Test changes for the fixes of readmission and repair

| File | Change | Why it is as strict |
|---|---|---|
| `test/simulation/log_reader_test.go` | A settlement with flag 16 no longer removes its blocks' payloads from the oracle's view of the log | That is the format since [S992](../bugs/S992-logged-block-unreadable-on-failed-image.md). `TestSoleNodeServesLoggedWriteThatItsImageFails` reads such a block after a further crash |
| `test/simulation/oracle_events_test.go` | Adds `requireReadmittedCopy` | It only adds a check. Its first version also required the content of a block that the source could not read, which a resync makes `bad` on the target instead. Seed 991000502 of `TestRandomImageFailures` showed that, and passes all other rules |
| `internal/serve/token/arbiter_test.go` | The fixture can fail one store | No existing test uses that |
