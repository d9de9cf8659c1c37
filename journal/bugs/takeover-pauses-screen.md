# A takeover paused the screen of a presenter with a camera

**Found by** the search, in extended seed 2768, which was [listed as open](open-search-findings.md) with another cause. A gateway lost the end of a pause, and the rejoin was 0.4 s late.

**Cause.** The pause itself was wrong. `SetPublishing` turned the camera on first, which reallocated its viewers' tiles while the screen still counted as off.

**Fix.** Both tracks change before any tile is reallocated. With fault times shifted by up to 150 ms, 52 of 200 runs failed before, and none after.

**Limit.** A tile with a true pause whose end is lost can still be taken for an idle screen. No schedule shows that.

**Cost.** None known.

**Tests.** `TestTakeoverDoesNotPauseTheScreenOfAPresenterWithACamera`, and `end-of-pause-lost-between-takeovers.yaml` in `TestPastFindingsStayFixed`.
