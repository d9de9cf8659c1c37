# A running store member read its certificate again

**Found by** an independent tester (a model). It staged new certificates for a later restart. At the next reset of the Raft connections, the store stopped for good.

**Cause.** etcd takes file names, and reads the certificate and key in every handshake.

**Fix.** The member copies the three files into memory files at its start, and gives etcd their names under `/proc/self/fd`. A copy in the data directory was rejected,
because it would put the key into every image of that disk. A temporary directory was rejected, because the container has none that is writable.

**Cost.** A store member on Linux needs `/proc`. On macOS, which is for development, etcd still reads the original files.

**Test.** `TestRunningMemberDoesNotReadItsCertificateAgain`.
