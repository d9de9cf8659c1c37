# Browser tests that changed with the fallback stream

No assertion was removed.

| Test | Change | Reason |
|---|---|---|
| `presenter.test.js` | Counts the streams with a RID that received a FIR, not all streams. It still expects exactly 2. | The node's FIR also names the fallback stream while that is on. Only that stream has no RID. |
| `harness/probe.js`, presented frames | Also records the frames of a merged track. Their SSRC is the higher one of the tile's two slots. | A merged track belongs to no receiver. After a takeover, a queued fallback frame of the previous owner can count as the new owner's, by at most the 200 ms that it waits. |
| `harness/probe.js`, audio slots | Finds them by MID | The beacon is no longer the last m-line once slots have been added. |
| `status-page-faults.test.js` | Expects the finding's present wording, with the same range of bitrates | `GET quality` changed the sentence. |

## Review by a non-author

It covers every changed line of `test/web` and `test/browser` from 59a92dc7 to a844f4a3. The other `replaced-tests-*.md` of that period name no JavaScript test.

| Change | Verdict |
|---|---|
| `presenter.test.js`, the audio slots, `status-page-faults.test.js` | As strict |
| `test/web`: `data`, `membership`, `keyframe-gate`, `fake-browser.js`; `harness/link.js` | Additions only |
| Presented frames | **Weaker.** A merged tile passed a takeover on its fallback stream alone, even if its video slot never resumed. `assertTakeover` and `second-failure.test.js` now hold the video slot itself to the 3 s. |

Six of the seven files that use it passed once on busy cores (`status-page.test.js` was not run). In all 22 printed pairs both gaps were equal, at most 760 ms, so the weakness hid no fault there.
