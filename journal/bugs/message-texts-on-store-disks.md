# Message texts stayed readable on the store's disks

**Found by** an independent tester (a model).

**How it showed.** `grep` found a private message in the write-ahead log of all three members after 20 minutes. The documents promised 2.

**Cause.** Only the keys were deleted. etcd keeps its log files by size, not by age.

**Fix.** Entries are [encrypted](../message-encryption.md).

**The upgrade step** first said to empty the members one at a time. A second tester found up to 462 of 500 texts afterwards: a learner copies the leader's whole file, with its free pages. A restart of all members writes the file from the live records, and left none.

**Test.** `TestNoTransactionHasTheTextOfAMessage`.
