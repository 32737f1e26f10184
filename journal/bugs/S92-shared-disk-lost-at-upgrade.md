# S92: the upgrade took a shared read-only NBD disk from every VM but one

**Found by** a model that tested the fixes on the clients' side. **State:** fixed.

**How it showed.** Two QEMUs of an unprivileged user read one volume by its plain name. After the upgrade from 0.3.0, the second got `EIO`.

**Cause and fix.** A fix for K21 refused another VM's volume to such a user. It is [undone](L152-qualified-names-are-public.md).

**Test.** `TestAnotherUserMayUseEitherNameOverNBD`. The finder's script passes.
