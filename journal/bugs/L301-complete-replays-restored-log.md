# L301: `volume complete` replays a restored log over later writes

**Open.** From reading `pair/complete.go`; there is no test.

The command asks neither the witness nor the peer. It refuses a log only if the node's own files show the rollback.
If the whole metadata directory is restored beside a newer image, it writes the backup's payloads, up to 32 MiB, over that image. It keeps nothing in the quarantine.

The next start exposes the restore, and a current peer repairs those blocks. If the node held their only copy, it is lost.

To fix it, keep the replaced bytes first, as a start does in `resolvePayloads`. Better, also compare the log's position with the witness's if that answers.
