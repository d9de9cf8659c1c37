# The meeting page gave false or no explanations

**Found by** an independent tester (a model). A join that waited was not explained, and Leave kept the call on screen for 3 s. An expired link was refused after the camera prompt, with the parser's text. Disabled controls gave no reason, and a notice covered an open panel on a phone. "(you)" landed inside a mixed-direction name, a name of spaces was accepted, and a flag was halved as an initial.

**Cause.** The page reacted only to the final state of each request, and treated names as code points in one text run.

**Fix.** Each state has its own text. The expiry is checked first against the device's clock and then against the gateway's `Date` header, since the device's may be wrong; Join stays enabled, and the server decides. With a panel open the notices get their own row. The suffix is outside the name's `bdi`, and initials are graphemes. The errors of the chat and the room are removed at the next message or reconnection.

**Cost.** A device whose clock is slow still prompts for the camera before the refusal.

**Test.** test/browser/meeting-messages.test.js.
