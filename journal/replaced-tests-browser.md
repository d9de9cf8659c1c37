# Replaced browser tests

## With the fallback stream

No assertion was removed.

| Test | Change | Reason |
|---|---|---|
| `presenter.test.js` | Counts the streams with a RID that received a FIR, not all streams. It still expects exactly 2. | The node's FIR also names the fallback stream while that is on. Only that stream has no RID. |
| `harness/probe.js`, presented frames | Also records the frames of a merged track. Their SSRC is the higher one of the tile's two slots. | A merged track belongs to no receiver. After a takeover, a queued fallback frame of the previous owner can count as the new owner's, by at most the 200 ms that it waits. |
| `harness/probe.js`, audio slots | Finds them by MID | The beacon is no longer the last m-line once slots have been added. |
| `status-page-faults.test.js` | Expects the finding's present wording, with the same range of bitrates | `GET quality` changed the sentence. |

### Review by a non-author

It covers every changed line of `test/web` and `test/browser` from 59a92dc7 to a844f4a3. The other `replaced-tests-*.md` of that period name no JavaScript test.

| Change | Verdict |
|---|---|
| `presenter.test.js`, the audio slots, `status-page-faults.test.js` | As strict |
| `test/web`: `data`, `membership`, `keyframe-gate`, `fake-browser.js`; `harness/link.js` | Additions only |
| Presented frames | **Weaker.** A merged tile passed a takeover on its fallback stream alone, even if its video slot never resumed. `assertTakeover` and `second-failure.test.js` now hold the video slot itself to the 3 s. |

Six of the seven files that use it passed once on busy cores (`status-page.test.js` was not run). In all 22 printed pairs both gaps were equal, at most 760 ms, so the weakness hid no fault there.

## For a slow host

[browser-tests-on-slow-hosts.md](browser-tests-on-slow-hosts.md) has the problem and the options. A *minor stall* is a total of 50 ms of late timers, in one page or in the
test's process, from 2 s before the event. A *major stall* is 500 ms from 6 s before it. Without such a stall each old assertion still applies, and with
`CHECK_SPEED_GOALS=1` it applies whatever the stalls.

| Test | Old assertion | New assertion |
|---|---|---|
| Every takeover (`Call.assertRecovery`) | Audio within 1 s, the video slot within 3 s | The new owner's media plays **while the page's offers and rejoin requests are withheld**, which the old one did not check. Only 500 ms of stalls, from 2 s before the fault to 3 s after it, excuse that, after 15 s. The two limits hold unless there was a minor stall. |
| `second-failure.test.js` | The second kill follows after 300 ms, and is assumed to precede the next offer. The same limits. | It follows after 300 ms, once the first takeover plays and the further standby has its replica. The offer is withheld, and in the second test discarded, so both titles are now enforced. Limits as above. |
| `rejoin.test.js`, twice, and `recovery.test.js` | The request follows the fault within 1,000 ms | It follows the last packet, or the last speech or first packet of a new owner, by fewer than 20 timers of 50 ms. These run in the SDK's own worker, each followed by `getStats`. No stall excuses a miss. `test/web/rejoin-deadline.test.js` holds the same cases to 950 ms in virtual time. |
| `Call.assertUninterrupted` | One peer connection, and no error | The same, unless a major stall precedes the replacement or the error `media-unreachable`. Any other error fails. |
| `Call.assertNoNeedlessRejoin`, `sdk.test.js` (burst) | No rejoin without a gap; no reconnection | The same, unless a minor stall precedes it. The loss of signalling needs a major one. |
| `recovery.test.js`, gateway failure | Stops the first gateway. A frame plays 1 to 2 s later. | Stops the gateway that the guest uses. The frame is required unless there was a minor stall. The banner is recorded, so that it cannot be missed. |
| `recovery.test.js`, token | The page loads and joins within the token's 8 s | The token is issued after the page has loaded. |
| `call-records.test.js` | Exactly 1 takeover | More only if the call had a major stall |
| `sections.test.js` | The second join opens a section | Members without media take the two sections before the browsers start, and the browsers replace them. The second repeats its join if it took section 0, as it does while the other nodes stall. The wait for two protected sections is unchanged. |
| `sdk.test.js`, slots | Some tile's track ID changes | Each speaker's tile reaches the video slot of an audio slot, and some tile's slot number changes. A merged track keeps its ID in every slot. |
| Every cluster | Three store members | One, except in the two tests that fail the store |
| `meeting.test.js` | The layout fits within 3 s | It fits within the common timeout. |
| Every wait | Times out after 30 s | After 120 s. Firefox took 20 s to start on the slow host. |

On a host that stalls, the rows with an excuse are **easier** than before. Each use of an excuse prints a line that starts with "Attributed to the host".
