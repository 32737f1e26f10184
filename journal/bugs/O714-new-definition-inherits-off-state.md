# O714: a new VM stays off if a removed one had its name

**Found by** a model that wrote none of the code, on 0.5.0. **State:** open.

**How it shows.** A VM's definition is removed, and its guest powers off. A new definition with that name and a new volume never starts. It is shown as `off`, and `status --check` passes.

**Cause.** The hooks keep the exit state by name, and clean up only for definitions that exist.

**Proposed fix.** In `on_check`, drop the state of names that have neither a definition nor a process.

**Expected failure:** `O714-new-definition-inherits-off-state.py` in test/knownbugs.
