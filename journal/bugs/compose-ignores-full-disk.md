# `compose` succeeded with an unplayable file when the disk filled near the end

**Found by** an independent tester (a model), with a small file system.

**Cause.** ffmpeg 5.1 exits with status 0 after it has failed to write its buffer and the file's index.

**Fix.** The encoders run with `-xerror`. Their inputs are raw, so no damaged recording can trigger it. The decoders still skip bad frames.

**Test.** `TestFailureToWriteTheEndOfTheOutputIsAnError` in `internal/recording/compose`.
