# O18: a domain with a numeric name survived its demotion

**Found by** a model that tested the hosts. The domain named `1` ran on both servers after a switchover, or missed its power button.

**Cause.** `virsh --domain` tries a number as an ID first, so the hook read and stopped another domain.

**Fix.** Every command takes the UUID. The hook also fails if it cannot evaluate a domain's XML, which it took for a domain without a disk of this node,
and it checks in `/proc` that no QEMU with such a disk remains. No cost.

**Test.** `TestNumericDomainNameIsNotTakenForAnID`. There was no failed attempt.
