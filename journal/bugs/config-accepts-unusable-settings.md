# `config ROLE` accepted what the role would fail on

**Found by** independent testers (models). A cluster certificate without its second name passed `config` and `/readyz`, and a rolling restart with it stopped all joins.
`config` also passed a missing, expired or mismatched public certificate, a missing webhook secret, missing files for an external etcd, and 18 candidates.

**Cause.** Only the role's name and server usage were verified, and the other files were read later, by the role itself.

**Fix.** Both names and both usages are verified at every start. `config` reads every file with the role's own code, and checks the public certificate's dates and host.
Refusing to start on those two was rejected: after an expiry, each restarted node would be lost to the clients that need no TLS. The role logs an error, and an alert fires.

The same reading found three smaller faults. A PEM file with a byte order mark did not load, an empty environment variable was an error,
and printed relative paths changed their meaning when the output was saved elsewhere.

**Cost.** A process whose cluster certificate lacks a documented name or usage no longer starts.

**Tests.** `TestConfigRefusesWhatTheRoleWouldFailOn` and `TestPrintedConfigurationLoadsFromAnotherDirectory`.
