# O33: fleet volumes stops

**Found by** a model that followed reports from the field.

**How it shows.** `fleet volumes` silently stops updating at about 900 volumes with long names.

**Cause.** The list is one value, which exceeds the witness's limit of 64 KiB for a request, and `node/node.go` drops the error.

**Fix.** The witness accepts requests of 128 KiB. The longest list has under 90 KiB, and the quota of bytes per second is unchanged. Splitting the list would have changed its keys for no gain.

**Test.** `TestLargestVolumeListIsPublished`.
