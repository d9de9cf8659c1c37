# `restore` and `backup` ignored the first signal

**Found by** an independent tester (a model). A `restore` that waited for the store got SIGTERM. When the store started 5 s later, it wrote the whole backup and exited with status 0.

**Cause.** `main` turns the first signal into a cancelled context, which `backup`, `restore`, `merge`, `config` and `token` never read.

**Fix.** `backup` and `restore` send no further transaction, and stop waiting for the present one. The other three exit at once. `keygen` still finishes, since it takes milliseconds and would leave a partial directory.
The signal's default action was rejected for `backup`, which could then leave a truncated file.

**Cost.** A cancelled `backup` can leave its request key in the store, as a killed one does. It can take the 2 s of one wait to end.

**Tests.** `TestOneSignalCancelsABackupOrRestoreThatAwaitsTheStore` and `TestOneSignalEndsACommandThatAwaitsItsInput`.
