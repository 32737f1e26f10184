# O842: `status` hides two full thin pools

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open. It has no script.

**How it shows.** Both nodes' thin pools are full, and `status` does not say so.

**Cause.** The end of a resync clears `fullAt`, in `internal/control/pair/faults.go`.
