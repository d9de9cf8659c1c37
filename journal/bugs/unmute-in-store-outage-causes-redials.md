# An unmute during a store outage caused a redial loop

**Found by** an independent tester (a model). A Go member with a transfer of 1 MB on 300 kbps unmuted while the store was stopped, and opened 25 to 35 connections.

**Cause.** The SDKs probe the gateway for 3 s after such an `update`, and dial if a reply is late. Each resume repeated the unacknowledged `update`, which restarted the 3 s.

**Fix.** In both SDKs the 3 s count from the first transmission of each `sequence`. The tester's case then redialled at most once. The JavaScript change ran only in unit tests.

**Cost.** These probes do not cover a gateway that hangs after those 3 s.

**Tests.** `TestRepeatedUpdateDoesNotRestartTheProbes` and `test/web/gateway-probe.test.js`.
