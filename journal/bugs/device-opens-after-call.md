# Devices opened after the call, or stayed on after they were turned off

**Found by** independent testers (models), with `getUserMedia` delayed by 1.5 s.

| Symptom | Cause | Fix |
|---|---|---|
| The camera opened after the call had ended | Nothing refused a later call | Enabling rejects with `disconnected` |
| An offline `disconnect()` kept devices on for 3 s | They were released after the leave | They are released first |
| A source that was turned off during its capture was published for a moment | Disabling queued behind the capture | It takes effect at once, and the capture is stopped when it arrives |
| After a rejected change of device, every plain enable failed | The rejected constraints were kept | They are kept only after success. A kept device that is absent is not required. |
| The page opened both devices for a token without `publish` | It took an absent right for a granted one | The right must be `true` |

**Cost.** An enable that a later call has cancelled resolves to undefined.

**Tests.** `test/web/local-sources.test.js` and `test/web/meeting-link.test.js`.
