# A repetition ran after its first copy had been refused

**Found by** an independent tester (a model).

**Symptom.** A command that had answered `not-found` ran when it was repeated at a new owner on a new connection. A keyed `POST end` that had answered 404 ended the room's first meeting, and a keyed `send-data` reached a later member.

**Cause.** Refusals were only in the memory of the owner and the connection, and a room that the store lacked had nowhere to keep a key.

**Fix.** Every final refusal is stored, and a keyed request creates its room. See [command-outcomes.md](../command-outcomes.md).

**Tests.** `repeated_refusal_test.go` in `internal/sfu/moderation`.

**Limit.** An independent tester (a model) showed that the refusal of command 41 replaces that of command 1, whose repetition then runs. The 40 keys of an identity bound the store, so they stay, and protocol.md now states the limit.
