# The meeting page mixes the modules of two releases

**Found by** an independent tester (a model). With one gateway of 7f5a4ee and one upgraded gateway behind nginx in round robin, 10 of 10 loads in Chromium stayed blank.
None did before or after the upgrade. Open calls continued.

**Cause.** The page is some fifty ES modules at URLs without a version. One load takes them from both releases, and a new module imports a file that the old gateway lacks.

**Open.** These options were judged on paper, and none was built.

| Option | Why it does not end the bug |
|---|---|
| Content hashes in the URLs | The old gateway answers 404 for them |
| One self-contained response | It mends the loads that start at the new gateway. Those that start at the old one still fetch from both. |
| Also serve the files of 7f5a4ee at their URLs | With the previous option, that works. It ships a second SDK, with the privacy bugs fixed since, at the documented `/sdk/index.js`. |
| Reload after a failed import | Nearly every load fails |

The upgrade procedure now asks for affinity by client address while gateways of two releases run. With nginx's `ip_hash`, the tester's case had 0 failures in 30 loads.
The manual had said that no affinity is needed, so this is a workaround and not a fix.

**Test.** `TestMeetingPageLoadsNoScriptOfAnotherRelease`, an expected failure, checks only the cause in `index.html`.
