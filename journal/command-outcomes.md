# A command has one outcome

**Problem.** Only an accepted command left a trace. A copy of a refused one could wait in a paused gateway, and succeed after
the client had been told that nothing had changed.

| Option | Against |
|---|---|
| Store each refusal as a roster change | A refusal would send every member a change, and the receiver a webhook. |
| An expiry in each command | It needs the client's clock, and a copy can still run within it. |
| Only refuse earlier connections | A client repeats a command after each `joined` on the same connection, and that copy can cross the first result. |
| **Refuse earlier connections, and remember refusals in memory** | Two caches of 40 errors for each member that has had any |

A client sends commands only on a confirmed connection, whose attempt is stored. So every later owner refuses the earlier ones.
On one connection, the gateway's cache covers a change of the owner. The owner's covers a request that the gateway has given
up, and a new connection. If both change, a repetition runs anew. The client then has had no result, or it would not repeat.

`unavailable` and `rate-limited` are not remembered, since the client may repeat after them. The owner answers a stored command that
exceeds the limit with `unavailable`. A gateway cannot know that, so the SDKs take `rate-limited` as final only for a command that they sent once.

**Second design: store every refusal.** The two caches left four holes: a new owner together with a new connection, the gateway's own `forbidden` followed by a promotion, a keyed `send-data`,
and a key in a room that the store lacks. The first table had missed that a keyed 404 was stored already, beside the revocations, which causes no change and no webhook. Now every final refusal is such a record, written by the commit
that a refusal awaited anyway. Both caches and the gateway's check of the host right are deleted. An identity's commands share 40 keys by their sequence, which bounds the store.
It costs a read and a commit for each `forbidden`, and a keyed request to an absent room creates that room for 10 minutes, and so needs a node.

**Rate limit.** Charging the identity 10 units for a command would let a host at its documented 5 a second use all 50 units, and
lose its connection at the next message. The identity is charged the message's size, and has a second bucket for commands.

**Server API.** Its mutes, removals and ends now name their changes too. That replaced the search for a change that looks like an
earlier mute. An `Idempotency-Key` makes that name the same for the caller's repetitions. I planned a deadline parameter as well, but
the admin token's expiry is one already. The gateway now checks it again after its read of the room.

**Still open.** A caller that sends no key and a long-lived token is exposed to a proxy's delay as before. The gateway cannot tell
a delayed request from a new one.

**Reference model.** `TestRandomSchedulesFollowTheReferenceModel` compares 100 random steps with a model of the host guide: commands from members
and the server API, leaves, joins, unmutes in flight, repetitions and faults, in empty rooms and across nodes. On commit 0ebace08, 26 of 60
seeds fail: most by an unmute that survives a mute-all, the others by a join that inherits too much. Now 300 of 300 pass. It does not model tokens,
data messages or a loss of the store. Run more with `go test ./internal/sfu/moderation -run ReferenceModel -model-seeds 300`.
