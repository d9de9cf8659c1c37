# `config ROLE` accepted files and addresses on which the role fails

**Found by** an independent tester (a model). `ca.crt` had the valid authority, and then a new one that had lost a line, or a private key. `config store` passed, and the member never became ready. `config` also accepted a listen address of `*:7880`.

**Cause.** `AppendCertsFromPEM` skips a bad block, and etcd parses every one. Gateways and nodes ignored a damaged new authority until its first certificate was refused. Only the port of an address was checked.

**Fix.** Every role requires each block of `ca.crt` to be a certificate. It also counts the BEGIN and END lines, because `pem.Decode` silently skips a truncated block, or one after a second byte order mark.
The certificates after the first in a chain are parsed too, as a peer would. A damaged public chain is handled like an expired certificate: `config` refuses it, and the role logs it and starts. A host must be an IP address or have only the characters of a name.

**Not changed.** `store.external_ca_file` may be a system bundle, and no role fails on its bad blocks, so they are still skipped. `config` does not resolve host names.

**Cost.** A process or `backup` that ran with such a `ca.crt` now exits with an error that names the file.

**Tests.** `TestConfigRefusesADamagedCertificateAfterAValidOne` and `TestConfigRefusesAHostThatCannotBeResolved`.
