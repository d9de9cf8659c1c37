# A Firefox member stays in the roster after a reload or navigation (open)

**Found by** a developer (a model) who tried the meeting page in real browsers. The member stays until its timeout or its next join. Closing the tab works.

**Cause.** A Leave at `pagehide` never reaches the gateway. We infer that Firefox closes the WebSocket when a navigation starts.

**Failed attempt, undone.** The page left at `beforeunload` in Firefox. An independent tester (a model) showed that a cancelled navigation then ended the call, in 2 of 2 runs, which is worse. It also sent no Leave while a data message awaited its echo.

**Rejected, without a trial.** A gateway that treats the WebSocket's close as a leave could not tell a cancelled navigation either. An HTTP beacon at `pagehide` could, but needs a new authenticated endpoint.

**Test.** `test/browser/firefox-navigation.test.js`: an expected failure for the leave, and a test of the cancelled navigation that failed with the attempt.
