# Any member could make a whole room report lost messages

**Found by** an independent tester (a model), by reading.

**Symptom.** Each resume with a higher invented `dataIndex` sent `dataGap` to every member.

**Cause.** An index that the log lacks was taken as proof that another owner had delivered it.

**Fix.** The client that shows such an index gets the notice. The others get it only after a takeover or the loss of a standby, if that node can have issued the index, and once for each such fault.
Signing the indexes would have changed the protocol.

**Cost.** A member can still cause one needless notice after each fault.

**Test.** `TestInventedIndexIsReportedOnlyToItsMember` in `internal/sfu/control`.
