# L301: `volume complete` replays a restored log over later writes

**The loss is fixed.** The command now saves the replaced bytes in the quarantine first, and fails if it cannot: `TestCompletionFromRestoredLogKeepsLaterWrite`.

The command asks neither the witness nor the peer. It refuses a log only if the node's own files show the rollback.
If the whole metadata directory is restored beside a newer image, it writes the backup's payloads, up to 32 MiB, over that image. It used to keep nothing.

The next start exposes the restore, and a current peer repairs those blocks. If the node held their only copy, it was lost.

Open: compare the log's position with the witness's if that answers, and refuse an old log.
