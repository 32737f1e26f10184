# O753: `fleet` commands left no audit record

**Fixed.** Found by a model that wrote none of the code, on 0.5.0.

`fleet remove` and `fleet confirm-witness` were logged nowhere, although the second can lose data. **Cause:** each command had to ask for its records.

**Fix:** every command of `fleet` and `init` has them unless it is exempt: `fleet status`, `fleet volumes`, `init witness` and `init pair`. The nodes record `fleet restart`.

**Test:** `TestUnreachableWitnessIsOneSentence` now requires both records before that sentence, and fails without the fix.
