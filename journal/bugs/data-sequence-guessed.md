# An owner echoed data messages that it never delivered

**Found by** three independent testers (models).

**Symptom.** After a takeover with a 300 kbps uplink, 7 of 6,000 echoed messages reached nobody. After the loss of all three holders, each sender's first 14 did.

**Cause.** A gateway drops messages while no owner is attached, and the client repeats them after `joined`. Later messages that are already on their way arrive first.
An owner that did not know the sender's sequence took the first one that it saw as the start. One that knew it skipped a gap after 5 s. Both then took the repeats for duplicates.

**Fix.** Only the sender knows which messages it will repeat, so each message names the lowest one without an echo, in `firstPending`. For a client that omits it, the owner closes
the connection where it used to guess: a new connection always begins with that message.

Rejected: a longer timeout, since an uplink's queue has no bound; and a buffer in the gateway that repeats messages itself, since it would need memory for each connection and would not survive a change of gateway.

**Cost.** One optional field. A client without it reconnects once if it sends after the loss of all holders, or leaves a gap open for 5 s.

**Test.** `TestNewMessageThatOvertakesTheRepeatsSkipsNone` in `internal/sfu/control`; `TestEachTransmissionNamesTheFirstPendingSequence` in `internal/sdk`; `test/web/data.test.js`.
