# L805: one flipped bit at the witness admitted an excluded node

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

A bit flipped in the field name `degraded` of a record, in a member's database. The record then read as in sync, so the excluded node took over, and served 64 of 64 flushed blocks in their old version.

**Cause:** bbolt has no checksums of values, the values had none, and the decoder ignored unknown fields.

**Fix:** each value has a CRC32C over its version and content (`witness/value.go`), and so has a log position. An unknown key among a pair's state is an error too, since a record with a damaged key would count as missing.

The checksum is an additional field, and the versions stay. A new version would have stopped the node of 0.5.0 that still serves during an upgrade, as soon as its peer had published a checkpoint.
A value without a checksum is accepted, because released witnesses hold such values. A record then must have no unknown field. The upgrade's own changes of membership replace it.

The first version of this fix was incomplete: see [L1030](L1030-harmless-flip-splits-the-witness.md) and [L1033](L1033-damaged-key-revives-previous-record.md).

**Tests:** `TestEveryFlippedBitIsDetected` tries every bit, and `TestDamagedMemberIsNamedAndSkipped` damages a running member. Both fail without the fix.
