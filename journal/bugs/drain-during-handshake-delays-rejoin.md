# A rejoin was late if a drain began during a session's handshake

**Found by** a developer (a model), in the simulator, when a change shifted the random numbers of a seeded search. Every node restarted. While the clients rejoined, the new owner began to drain and the gateways stopped.
A listener that had connected heard nobody, and rejoined after about 1.3 s instead of 1 s, for 15 of 40 seeds.

**Cause.** A new session counted as told of every failure before the end of its handshake, so the drain's term confirmed its audio watermark although the senders were missing. The client was told only of those before its offer.

**Fix.** A sender that has not been heard counts as missing for a new session if a term of ownership has started since the offer. That left 5 of 40 seeds, whose handshake ended before the next tick had sent the term to the workers.
A drain now sends it at once. A claim starts its term before its offers, so an ordinary recovery is unchanged. All of 150 seeds pass, as do 800 schedules of the search. This was not run on real processes.

**Cost.** Such a listener restarts ICE once if a sender stays missing, as the room's other listeners do.

**Tests.** `drain-starts-during-handshake.yaml` and `session-connects-just-after-drain-start.yaml`, in `TestPastFindingsStayFixed`.
