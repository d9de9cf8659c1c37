# Echoed messages are lost although a standby survives with them

**Found by** an independent tester (a model), with real processes, in 6 of 6 runs, and also on 7f5a4ee. Every process except one node was killed, and restarted 7 s later.
In each room of which that node was a standby, a member that had been offline got `dataGap` instead of 5 echoed messages.

**Cause,** from the code and the log. The standby has no witness, so its grant expires and it archives the log. The recovery asks only the previous owner and the store.

**Still open.** No fix has been attempted. The recovery would have to ask the previous standbys too, and prove that an archived log has every echoed message.

**Test.** `TestEchoedMessagesSurviveOnAStandbyThatIsTheOnlyProcessLeft` is an expected failure.
