# S841: a switchover just after a start with changed addresses fails

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open.

**How it shows.** A switchover 0.5 s after such a start failed in 6 of 8 runs, and in none on 0.4.0. Repeating the command succeeds.

**Cause.** Not traced.
