# A change of another source undid an administrator's mute

**Found by** independent testers (models), in both SDKs, with no fault: 10 of 10 mutes at a round trip of 120 ms.

**Symptom.** A member toggled the camera while a mute of the microphone was on its way. The room heard the member again, and no event told the member.
A mute of two sources turned the second on again for a moment, and a mute inside a roster snapshot was ignored.

**Cause.** An update carries all three sources, and the owner applied it whole. Both SDKs ignored their own roster entry while an update was unacknowledged.
A mute was also confirmed before the standbys had it, so a takeover without the store could forward the source again.

**Fix.** The record keeps the version of each source's latest mute. An update names, for each source, the roster version at which the user asked for it,
and a later mute prevails. The JavaScript SDK takes that version at the call, not when the device opens. Both SDKs compare their sources with their roster entry
after each change, snapshot and acknowledgement. A mute is confirmed like a removal, once every standby has it or has lost its grant.

An update without versions comes from an SDK or through a gateway of 7f5a4ee. For 5 s after the mute was sent on the present connection, it unmutes only if it changes nothing else.
When the server overrides such an update it repeats the mute after the acknowledgement, which is the only form that those SDKs obey.

| Rejected | Why |
|---|---|
| One version for the whole update (a0b6490) | A client that has a mute's version cannot always tell that it is a mute, and would override it with the next update |
| Hold a mute until the client reports the source as off | The Go SDK of 7f5a4ee never reports it, and could not unmute |

**Cost.** Two optional fields in the stored record and one in `update`. A mute of a source that is already off is a roster change, with a webhook. A mute waits for a failed standby's grant to expire.
With an SDK of 7f5a4ee, an unmute together with another change is refused for those 5 s. Its update that crosses a mute and changes nothing else, as at a change of device, cannot be told from an unmute.

**Tests.** `internal/gateway/mute_test.go`, `internal/sdk/publishing_test.go` and `test/web/local-sources.test.js`.
