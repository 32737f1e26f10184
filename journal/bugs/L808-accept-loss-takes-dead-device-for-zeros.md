# L808: `repair --accept-loss` took a dead device for zeros

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

Reads of a device with the capacity 0 returned zeros. So its blocks were reported as `no-good-copy` instead of `read-error`, and the command accepted zeros that no copy held.

The cause, the fix and the test are those of [L800](L800-dead-device-acknowledges-discards.md).
