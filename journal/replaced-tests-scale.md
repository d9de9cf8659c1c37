# Tests replaced with the checker's handling of delayed packets

For a check by someone who did not write the change. [The bug](bugs/checker-delayed-packets.md) has the reasons.

| Test or rule | Before | Now | Why it is as strict |
|---|---|---|---|
| `TestNonceReuse`, "restart far behind" | After 512 packets, index 0 with another payload gave "may repeat a nonce". | The same packets give "two different ciphertexts". | The same violation, now proved instead of suspected. |
| `nonceHistory.add` | Every index 256 or more behind the highest was a violation, even an unused one. | Every index that an SRTP sequence number can denote is compared with its digest. An older SRTCP index is still a violation. | Every reuse that it found is still found. `TestDelayedPacketsAreComparedWithTheirIndex` has both directions. |
| `bitrateWindow` | A packet that arrived out of order counted in the newest millisecond, and replaced the newest estimate. | It counts at its send time. Windows are checked 33 s later, or at the session's end. | No byte is dropped. `TestDelayedPacketsCountAtTheirSendTime` passes 109% and fails 111% under the same delays, and `TestBackdatedPacketsStillCount` covers a false send time. |

The limits of the promises and the cases of `TestBitrate` are unchanged.
