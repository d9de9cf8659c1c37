# `load --url` passed participants who never got a packet

**Found by** an independent tester (a model), 4 of 4 times; commit 7f5a4ee has it too. With the media ports firewalled from the start, a run of 14 s printed `PASS`. So did one with stays of 12 s, and one whose first 30 s had no packet.

**Cause.** The check of outages needed a path at the outage's start, and promise 5 covers only a final silence of over 15 s.

**Fix.** A wait of over 5 s from admission to the first packet makes a run on an existing cluster invalid. That is the limit of a rejoin, which needs the same handshakes.
The 3 s of a silence were rejected: in simulation the longest of 2,691 waits on weak links was 2.2 s, and the whole peak has about ten times as many. The longest of 880 on the links of `difficult-links.yaml` was 2.0 s.

**Cost.** None in the servers. Participants who stay for at most 5 s are still not checked.

**Test.** Seven cases of `TestUncheckedOutageOfExistingClusterFailsTheRun`. The case "speaker connects late" of `TestLossOfAllSpeechIsAnOutage` expected a valid run with a speaker who waited 19 s for its first packet, which is this bug. That speaker is now admitted at 14 s and still connects at 19 s.
