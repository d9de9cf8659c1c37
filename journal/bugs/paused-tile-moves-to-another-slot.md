# A paused tile resumed in another slot, and its viewer did not rejoin

**Found by** the search, in extended seed 7897, which was [listed as open](open-search-findings.md) and blamed on the slow link.

**Cause.** Both SDKs ignore the frames of a slot that is listed as paused. The node moved that tile to the speaker's slot while the viewer had no gateway, so its frames counted, and the application still showed a pause.

**Fix.** The frames of a slot that `slots` does not list count only until the earliest listed pause. With fault times shifted by up to 150 ms, 71 of 200 runs failed before, and none after.

**Cost.** A client with any paused tile restarts ICE if another tile moves and that message is 2 to 3 s late.

**Tests.** `tile-paused-after-brief-throttle.yaml` in `TestPastFindingsStayFixed`, and "a paused tile that plays in a slot that is not listed" in `rejoin-deadline.test.js`.
