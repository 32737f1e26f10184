# O803: a device with 16 KiB sectors became ready

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

The creation's zeroing is aligned, so it succeeded. About 90% of the guest's requests then failed with EINVAL.

**Cause:** the open enabled direct I/O, and never asked for its alignment. **Fix:** `checkAlignment` refuses one above 4 KiB.

**Test:** `TestDeviceWithSectorsAboveBlockSizeIsRefused`, which fails without the fix.
