# O88: with libvirtd stuck, readers were suspended only at the takeover

**Found by** a model that tested the fixes of the hooks. Owners stopped 1 s after the isolation, readers after 3 s, when the peer already served.

**Cause.** The hook waited 2 s for libvirt's answer, also for a process that the node lists as attached.

**Fix.** For a suspension it waits 0.5 s for such a process, and then trusts the node's list.

**Cost.** If libvirt is that slow, a domain whose unplug the node has missed is suspended too, until the node resumes or is demoted.

**Test.** `TestSuspensionOfAReaderWaitsBrieflyForLibvirt`.
