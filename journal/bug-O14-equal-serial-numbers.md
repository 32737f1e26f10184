# O14: equal serial numbers

**Found by** a model that tested an earlier release. **State:** open. No fix has been tried.

**How it shows.** Two volumes whose names agree in 20 bytes have one serial number, so a guest can mount the wrong one.

**Cause,** from reading the code. The serial number is the first 20 bytes of the name.

**Next step.** Give new volumes distinct ones, and keep those of existing volumes, which guests may refer to.

**Test.** The expected failure `O14-equal-serial-numbers.py` in `test/knownbugs/scripts`.
