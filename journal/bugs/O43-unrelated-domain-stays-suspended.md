# O43: an unrelated domain stayed suspended on the secondary

**Found by** a model that tested the hooks.

**Cause.** Without an answer from libvirtd, `on_quorum` suspends a domain whose command line names a socket of the node. Demotion spared it, and only a serving primary resumed it.

**Fix.** A demotion that has stopped all of the node's domains resumes the rest. Suspension still includes a doubtful domain, because that can be undone.

**Cost.** Such a domain is suspended until the node serves again or `on_demote` succeeds.

**Test.** `TestDemotionResumesTheDomainsThatItSpares`.
