# O1001: A repeated `resize --size +N` grew the volume twice

**Found by** a model that wrote none of the code, by reading. A relay on the control socket that dropped the reply then showed it: 16 MiB and +8 MiB gave 32 MiB.

**Cause.** The guide and several errors say to repeat an interrupted command. An increment is added to the size that guests see, which is the new one once the first attempt has finished. Volumes cannot shrink.

**Fix.** The error of an increment names the absolute size to repeat, and the guide says so. The node's method has always been absolute.

**What remains.** Nothing can tell a repetition from a second growth, so a script that retries must use an absolute size.

**Test.** `TestFailedIncrementNamesSizeToRepeat`.
