# S84: unaligned discards take memory outside the buffer pool

**Found by** a model that checked clients' histories against the promises.

**How it showed.** 40 guests queued discards that start at sector 63. The primary grew by 470 to 620 MiB, and by 7 to 12 MiB with aligned ones.

**Cause.** A zeroing claimed no buffer, so its admission never waited. Each unaligned one then started a task, and allocated buffers for its edges.

**Fix.** An unaligned zeroing claims two blocks when it is admitted, and its edges use them in turn. The finder's script now shows a growth of 58 and 70 MiB, with the default pool.

**Test.** `TestUnalignedDiscardsTakeTheirBuffersFromThePool`.
