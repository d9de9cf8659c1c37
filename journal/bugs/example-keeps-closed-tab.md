# The example kept a closed tab in the call

**Found by** an independent tester (a model). It stayed for 36 s, and its record read as an outage.

**Cause.** The page did not leave at `pagehide`, and the docs did not mention the need.

**Fix.** The example and the page of the guide leave there, and docs/sdks.md says so.

**Test.** test/browser/example.test.js.
