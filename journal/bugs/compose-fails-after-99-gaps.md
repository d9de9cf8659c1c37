# `compose` failed once a video had been off 99 times

**Found by** independent testers (models).

**Symptom.** ffmpeg refused the expression, and with 4,000 gaps the command line was too long.

**Cause.** One filter graph held a factor for each gap, and an input and an overlay for each file.

**Fix.** The grid and the mix are made in Go, between one decoder for each playing file and one encoder. A balanced expression in a script file was rejected: the option for that differs between ffmpeg's versions, and the overlays would still cost the number of files times the duration.

**Tests.** `internal/recording/compose/compose_test.go`.
