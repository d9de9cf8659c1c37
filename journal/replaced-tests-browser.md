# Browser tests that changed with the fallback stream

No assertion was removed.

| Test | Change | Reason |
|---|---|---|
| `presenter.test.js` | Counts the streams with a RID that received a FIR, not all streams. It still expects exactly 2. | The node's FIR also names the fallback stream while that is on. Only that stream has no RID. |
| `harness/probe.js`, presented frames | Also records the frames of a merged track. Their SSRC is the higher one of the tile's two slots. | A merged track belongs to no receiver. After a takeover, a queued fallback frame of the previous owner can count as the new owner's, by at most the 200 ms that it waits. |
| `harness/probe.js`, audio slots | Finds them by MID | The beacon is no longer the last m-line once slots have been added. |
| `status-page-faults.test.js` | Expects the finding's present wording, with the same range of bitrates | `GET quality` changed the sentence. |
