# A complete recording lacked media, and listed no gap

**Found by** independent testers (models).

**Symptom.** A speaker's outages left 12.3 s unlisted, the recorder's own outage at the start or end 10 to 20 s, a screen on a congested uplink up to 7.8 s, and sources that started while the recorder's gateway was down 8 s, with a file that had no identity. A full disk left holes of 1 s. Without a fault, each pause of a Go speaker was an `interruption`, and each silence of a screen's sound was `lost`.

**Cause.** Each kind of failure needed a sign of its own, and some signs also occur without one. After a failed write, a file still took later frames.

**Fix.** A gap is whatever is neither in the file nor proven silent by the sender's node. See [recording-gaps.md](../recording-gaps.md). A file takes no frame after its first error.

**Tests.** `internal/recording/gaps_test.go`, `TestFullDiskLeavesValidFilesAndTheError`, `internal/media/forwarder/activity_test.go`, and `TestRecordingAccountsForEveryFrameUnderRandomFaults` in `test/process`.
