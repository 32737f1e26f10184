# O901: with `verify_rate`, reconnections stopped the cycle

**Fixed.** Found by a model that wrote none of the code.

With a connection reset every 4 s, verify read the start of the first volume again and again, and never reported a damaged block at 40 MiB. Any interval under 10 minutes does that.

**Cause:** at a fixed rate, a window was 10 minutes of reads, so that holes would not take many windows. The cursor moves only at a window's end.

**Fix:** a window is 2 s of reads, and doubles up to 8 times while there is little to read. An interruption resets that.

**Test:** `TestCycleAtFixedRateOutlastsReconnections`, which fails without the fix.
