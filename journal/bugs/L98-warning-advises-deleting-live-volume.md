# L98: `status` advised deleting a live volume

**Found by** a model that tested the fix of L74, which had added the warning.

**Symptom.** A node could not remove a deleted volume's files, and the name was used again. Its warning said to repeat `volume delete NAME`, which destroyed the new volume.

**Cause.** The warning went by name, and outlived the name's meaning.

**Fix.** The warning names the former volume's ID, and advises no command. Only the failed `volume delete` itself advises its repetition. Checking whether the name is live was rejected: a disconnected node cannot know.

**Test.** `TestRemovalWarningAdvisesNoDeletion`.
