# Healthy standbys discarded a room's data messages

**Found by** an independent tester (a model).

**Symptom.** The only member with media was offline when the owner hung. She never got a message that had been echoed.

**Cause.** A standby takes over from a silent owner only if a client answers it. After 3 s its grant expired, and another node claimed the room without the history.

**Fix.** A standby that holds messages takes over after 2 s without a client's answer; the second waits 300 ms more. The witnesses and the proof of majority still apply.
Keeping the log after the grant, for a claiming node to fetch, was rejected: it needs a second transfer protocol, and a rule for which copy is the latest.

**Cost.** Such a room may move to a standby that cannot reach its clients. The claim that it replaces had no evidence of that either.

**Test.** `TestHistorySurvivesAHangOfTheOwnerWhileNoClientAnswers` in `internal/sfu/control`.
