# A former member got a snapshot from after its leave

**Found by** the fault search, seed 400510075.

**Symptom.** A viewer's leave had committed at version 5. It then got a snapshot of version 6 that listed itself, and at once the acknowledgement of its leave.

**Cause.** A new owner brings each attached member up to date before it removes those that the committed roster lacks. After a loss of the store that takes a snapshot, to which a viewer's own entry is added.

**Fix.** A member that the committed roster lacks gets no snapshot. It still gets its leave.

**Test.** `internal/testbed/search/testdata/former-viewer-gets-a-snapshot.yaml`.
