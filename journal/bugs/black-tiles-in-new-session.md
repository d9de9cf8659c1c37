# Chromium's tiles were black while a session was replaced

**Found by** a review of [an earlier entry](../slot-changes.md) (by a model). At a round trip of 100 ms the tile was black for 0.6 to 0.7 s.

**Cause.** Chromium renders an ended track as black. The SDK closed the peer connection first, and then kept a copy of that black picture until the new session's first frame.

**Fix.** The tiles leave their slots, and copy their pictures, before the connection closes. As at any change of slot, an element is empty until the copy loads, for 8 to 24 ms in Chromium.

**Cost.** The empty 8 to 24 ms above.

**Test.** "keep their picture while the session is replaced" in `test/browser/tiles.test.js`.
