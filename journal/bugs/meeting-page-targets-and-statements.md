# The meeting page hit the wrong row, and made false or unclear statements

**Found by** independent testers (models) and a review. The tests are in `test/browser/host-actions.test.js`, unless the table names another.

| Symptom | Cause | Fix |
|---|---|---|
| A row that moved just before a click took it. | Only a second click was guarded. | The panel keeps the areas that rows and buttons have left for 500 ms. A click on another button within one is ignored, and the status says so. |
| "Join again" after an end with revocation | No client was told. | The leave and the error `left` have `revoked`, from the command in the log. `TestLeaveSaysWhetherItsEndHasRevokedTheTokens` covers both. |
| A guest or viewer with a member's name had no qualifier. | Each list compared only its own names. | One count over the members and both lists |
| Tab ignored the order of raised hands in Firefox. | The order was CSS, with Chromium's `reading-flow`. | The elements are moved, and keep the focus. |
| Errors showed the SDK's text. | Each default case appended it. | One function maps codes, and logs the text. The test is in `test/web/meeting.test.js`. |
| The join and waiting screens did not mention recordings. | | Both say that the meeting may be recorded. |

**Rejected.** Ignoring every click on a new row would also delay a host who admits a guest in an empty list. Freezing the list under the pointer does nothing for a finger. Sending a waiting guest the recording's state would tell it that a meeting runs, so the notice is unconditional.

**Cost.** With a host's panel open, each frame that changes it measures its rows.

**Undone.** A copy of the address bar replaces its sender, so the token moved to `history.state`. An independent tester (a model) found that Chromium's error page then loses it, so a reload during a gateway's outage locked the member out. Back also stayed in the wrong call. That was worse than the bug.

**Still open.** A tile is empty for 8 to 24 ms when its slot changes, because the SDK makes the element discard a stream that may pass to another member. Hiding the avatar meanwhile would only make that frame dark. It was not attempted further.
