# `compose` failed once a video had been off 99 times

**Found by** independent testers (models).

**Symptom.** ffmpeg refused the expression, and with 4,000 gaps the command line was too long.

**Cause.** One filter graph held a factor for each gap, and an input and an overlay for each file.

**Fix.** The grid and the mix are made in Go, between one decoder for each playing file and one encoder. A balanced expression in a script file was rejected: the option for that differs between ffmpeg's versions, and the overlays would still cost the number of files times the duration.

**Measured** with 32 videos of 90p, 8 sounds and a gap in each video every 4 s, into 180p on a machine with a varying load: 18 minutes took 42 s and 524 MB in all processes, and 3 hours with 86,000 gaps 819 s and 587 MB. The long run went at 14 times real time in its first hour, and 13.3 over all.

**Tests.** `internal/recording/compose/compose_test.go`.
