# A store member with a byte order mark in its certificate exited

**Found by** an independent tester (a model). `config store` accepted the files. The member blamed its disk, and 5 s later exited with `address already in use`.

**Cause.** etcd got a copy of the raw files. Every failed start was published as a write error. etcd opens the Raft listener before it loads the files, and leaks it if that fails.

**Fix.** The copy is read as every other secret is, and the member loads it before etcd does. Only the disk's errors mark it as unwritable;
after any other, the count of failed recoveries selects another member (store-selects-failing-member.md).

**Limit.** On macOS, etcd reads the original files, so a mark in the certificate or key is an error that names `secrets.tls_directory`. The fix costs nothing.

**Tests.** `TestMembersReadTLSFilesWithAByteOrderMark` and `TestStartErrorNamesItsCauseAndLeavesNoListener`.
