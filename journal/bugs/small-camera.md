# Small and 4:3 cameras arrived at half size or less

**Found by** an independent tester (a model). 800x600 arrived as 400x300, and a fall from 720p to 320x240 as 80x60.

**Cause.** Chromium drops the top simulcast layers by pixel count, and the SDK counted layers by the shorter side. It also computed them only when the track or the steering changed.

**Fix.** The SDK counts by pixels, and compares the capture's size at each sample of the media path, since no event reports a change.

**Cost.** One `getSettings` call in 100 ms.

**Test.** The camera cases of test/web/room-reports.test.js. test/browser/camera-size.test.js covers the change in mid-call.
