# Tests that the backup commands changed

| Test | Change | Reason |
|---|---|---|
| `TestBackupScriptOfTheRunbook` (test/attach) | Deleted | The script is gone. `test/chains` checks the same of `backup create`: the content by `qemu-img compare`, private files, `--space`, and that no snapshot remains |
| `TestBackupScriptFailsWithoutTheFilesTables` (L121) | Ported as `TestBackupFailsIfItsFileDoesNotReadBack` | It erases an L2 table as before, and also a cluster of data |
| `finishImport` in `internal/control/catalog` | Calls `SetImporting(false)` | The method was renamed |
