# S806: one damaged witness member blocked a failover

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

A node preferred the first member that answered, and decoded the record only afterwards. So it asked a member with a damaged record again and again, beside two intact ones.

**Fix:** the decoding is part of the call, so an invalid value is that member's failure. The node logs the member once, and `fleet status` names it if it reads that one.
The members' hashes are not compared, so a damaged member that no one asks stays unnoticed.

**Test:** `TestDamagedMemberIsNamedAndSkipped`, which fails without the fix.
