# The baseline

Later versions are timed against commit **7bceab7**, the first with the whole data path, both front ends, verify, the simulated
guests and the benchmark scripts. Failover and stored checksums were built together with the data path, so it has those too.
The tests with real clients and the planted faults were committed shortly after it, and ran on later commits only.

Its load generator spins without yielding, which inflates the tail of whatever it measures (see event-loop.md). So time it with
the current generator and scripts, and only its own `twindisk` binary. [results-0.2.md](results-0.2.md#performance) has the figures.
