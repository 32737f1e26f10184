# L301: `volume complete` replayed a restored log over later writes

**Found by** a review of the code. **State:** fixed. No release had it.

**How it showed.** The metadata directory was restored beside a newer image. The command asked neither the witness nor the peer, and wrote the backup's payloads, up to 32 MiB, over that image.

**First fix.** It saved the replaced bytes in the quarantine. The image was still wrong, and the command still called it complete.

**Rule.** The command replays only with the evidence that table A gives the daemon.

| The node | Evidence | Result |
|---|---|---|
| Has been up to date since its boot | The run directory has the log's last position | Replay |
| Is listed alone by a confirmed record | The witness has the position of the last flush | Replay |
| Is exposed as rolled back, by its own files or the witness | | Refuse, even with `--force` |
| Any other | Only the peer could expose a restore | Refuse, unless `--force` states that there was none |

**Rejected.** Accepting a confirmed record of a pair in sync would spare `--force` after a power loss. But the witness learns of such a pair's progress only once a second, so it passes a more recent backup: `TestCompletionRefusesRecentBackupOfPairInSync`.
Comparing the image with the log's earlier checksums would judge by content, which repeats.

**The same kind.** A forced promotion also replays on the operator's word, and kept nothing. It now saves the replaced bytes too. The command also took a rolled-back node for current once that had diverged.

**Tests.** All of `restore_log_test.go`, with the fault points `completion-needs-no-proof`, `completion-ignores-witness` and `promotion-keeps-no-replaced-block`.
