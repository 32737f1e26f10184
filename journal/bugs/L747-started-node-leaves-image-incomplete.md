# L747: A start and a clean stop left flushed writes out of the image

**Found by** a model that wrote none of the code.

**How it showed.** Both nodes lost power under small writes. One was started alone, as the help of `volume complete` advised, and stopped with exit status 0. Its image lacked the last 50 ms.

**Cause.** Replayed payloads await table A, and `WriteBack` returned nil meanwhile. The stop also only logged a failed write-back.

**Fix.** `WriteBack` fails while the image lacks a suspended payload. A stop first replays the log if it has the proof of [L301](L301-complete-replays-restored-log.md): the run directory, or a witness that lists the node alone.
Otherwise it finishes all its other steps, and exits with an error that names the volumes and the command. A restart in place only logs that. The advice is corrected.

**Rejected.** Replaying at each stop: a restored log would overwrite later writes.

**Cost.** Such a stop, and one whose image fails its write-back, leaves the service `failed` until its next start.

**Tests.** `TestStopFailsUnlessImageHasLoggedWrites`, with the fault point `stop-ignores-suspended-payloads`, and `TestStopReplaysProvenLog`.
