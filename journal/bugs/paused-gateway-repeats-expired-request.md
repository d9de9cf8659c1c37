# A gateway repeated a request after a pause of 10 minutes

**Found by** an independent tester (a model).

**Symptom.** It was a lead from reading. In virtual time, a `lock` undid a later `unlock`.

**Cause.** The gateway read the room's new owner before its timers ran, and the log no longer had the first delivery.

**Fix.** A call is not sent after its deadline.

**Tests.** `TestGatewayRepeatsNoRequestAfterALongPause`.
