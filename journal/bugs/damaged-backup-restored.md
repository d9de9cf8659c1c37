# `restore` accepted a damaged backup

**Found by** an independent tester (a model). After one flipped bit, `restore` succeeded, the room took no join, and `GET rooms` failed for the whole cluster.

**Cause.** The file had no checksum, and `restore` decoded no value.

**Fix.** The file has a SHA-256 of its keys and values, in a field that earlier programs ignore. Every room's values are decoded before the first write, which is all that can be checked in an earlier file.
The scan of the rooms goes on past an undecodable header. `GET rooms` still fails and names the key, since a list without that room would be wrong.

**Cost.** None that matters. An edited file is refused until its `sha256` field is removed.

**Tests.** `TestNoFlippedBitChangesTheRestoredStore` and `TestBackupWithoutChecksumIsDecodedBeforeItIsRestored`.
