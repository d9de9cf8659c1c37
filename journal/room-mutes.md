# A mute-all is one stored version

**Problem.** `mute-all` changed only the members whose source the writer saw as on. An unmute in flight, or one that only
another section had, got no mute version and survived a 200. A repetition could not tell such a member from one that
had unmuted later. Six scripts of independent testers showed these two faults.

| Option | Against |
|---|---|
| A change for every member, on or off | A room of 1,000 with three speakers would pay the worst case each time: 316 to 347 ms, a million deliveries and 1,000 webhooks. It would also need the limit of 2 a minute. Not built. |
| One version that only the writer compares | A section, or a standby without the store, forwards an update before the writer has it. Not built. |
| One version, copied into each member's replicated state | Each mute-all sends every session to both standbys, and adds a change for each member to each section's log. Not built. |
| **One version in the header, which each node applies to its records** | A stored record can lack it, so every reader must call `RoomMutes.ApplyTo`. |

It travels with the roster version: in a change, in each replication message and in a section's feed. Only a source that is on
gets a change of its own, because that is how clients learn of a mute. Those changes follow from the stored state, so a new
owner completes them at its claim. The sender's exemption is stored with the earlier version that covered it, or a host could
escape another host's mute-all by sending its own.

## Acknowledgements

A lost node lacks the version, so the members that it may serve must acknowledge it, also those whose source is off. Clients
acknowledge only a change of their own entry, and a confirmed `joined`.

| Option | Against |
|---|---|
| New SDKs acknowledge a flag in the change | Released clients would keep each mute-all at 202 while a node is down. |
| A change for each exposed member | The quadratic cost returns just when a node is down. |
| **Repeat the confirmation** | One message each way for each member |

The owner sends it at once if it has an exposure record, and otherwise after 40 ms without an answer from its standbys and
sections. That replaced `Restriction.UsesMuteVersions`.

A section that gave no answer kept a restriction pending although the client had acknowledged it. After 500 ms it now counts
like a dropped holder. My first test of that still failed: the hub must know that the section has stored all earlier leaves,
and a section stored its position only with a change. After an ordinary join it had none, because it stores a join early. It
now writes its header 200 ms later.

## Cost

`BenchmarkMuteAll/plain`, 1,000 members with the microphone on, four cores of a shared machine, alternating:

| | Result | All told |
|---|---|---|
| Before | 347, 316, 345 ms | 402, 366, 412 ms |
| After | 241, 274, 274 ms | 378, 398, 302 ms |

In `BenchmarkModeration`, a block among 1,000 took 24 and 12 ms before, and 18 and 19 ms after. A mute-all that finds no source
on now costs one change and one webhook. While a node is lost, a member without signalling keeps it at 202 even if its source is off.
