# A VP9 camera of some sizes never sent its top layer

**Found by** an independent tester (a model), with no fault. Cameras of 854x480, 800x600, 720x576 and 2560x1440 arrived at half their size.

**Cause.** The encoding's bitrate limit followed the nominal layers. libwebrtc enables a spatial layer only when its share reaches a minimum that grows with its real size.

**Fix.** The limit is at least that threshold. Such a camera sends up to 36% more, at 1440p.

**Cost.** That higher uplink bitrate.

**Test.** `test/web/encodings.test.js`; four sizes failed before the fix.
