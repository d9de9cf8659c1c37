# Clients recovered badly from a failure of their own network

**Found by** independent testers (models), with real browsers and the Go SDK behind emulated links.

| Symptom | Cause | Fix |
|---|---|---|
| After an outage of 8 s, Chromium emitted `nodeChanged`, and often replaced a playing session | It selects a standby's pair for a while. The SDK took that for a takeover, and went on ignoring the real owner's SSRCs. | Only the server's `takeover` or offer emits the event. A return to the owner makes its pictures and list count again. |
| With two networks, Chromium had no media for as long as the selected one was out | On an unused network it keeps only the pair of the highest priority, which leads to the second standby | If a change of the local port ends on a standby that has not taken over, the SDK adds the owner's candidates again, above every priority. The gap is 4.6 s. |
| Firefox resumed 6 to 12 s after an outage of 25 s | It delays a WebSocket after repeated failures of the same host, port and path | From the fifth retry, the SDK percent-encodes letters of the path. It resumes in 0.3 to 1.5 s. |
| Go's `HandleNetworkChange` ended in a rejoin for 6 of 10 receivers | The node follows a new address quickly only on SRTP or SRTCP, and they sent none | A client without audio sends receiver reports for 2 s |

A proxy may accept only the plain path, so Firefox must still try it. With every fourth attempt plain, clients resumed after 2.7 to 5.2 s. Retries 8, 16 and each 32nd are plain.
Probing the gateway by `fetch` was rejected on paper: a Content Security Policy may refuse it, and a proxy's error would look like success.

**Cost.** `nodeChanged` waits for signalling. Behind a proxy that refuses the encoded path, Firefox retries only on those attempts.
*Read:* the added candidate can prune the standbys' pairs on that network, so a takeover before the next ICE restart may need signalling.

**Tests.** `test/web/media-supervisor.test.js`, `firefox-retry.test.js` and `needless-rejoin.test.js`, and `TestOwnerFollowsNetworkChangeOfClientThatSendsNoMedia`.
They check the SDK's actions. The browsers' reactions need network namespaces, and were checked with the testers' scripts only.
