# Tests changed with the resync's rates and the faults of one volume

| Test | Change | Reason |
|---|---|---|
| The oracle: `restart` | It observes the hosts before a paused process resumes | Its contract. The excuse for a node whose log has just failed expired during the pause |
| The oracle: `noteUnrecordedWrites` | An unanswered write whose record a restore has removed counts as damage while the images are unchecked | No checksum proves those bytes. An independent reader confirmed both changes |
