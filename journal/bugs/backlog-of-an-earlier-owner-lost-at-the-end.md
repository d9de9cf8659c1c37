# After a takeover, a slow client lost messages at the room's end without a gap

**Found by** an independent tester (a model): 3 or 4 of 8 confirmed messages arrived, in every trial, also after a drain or at a removal.

**Cause.** The messages waited at the gateway. The new owner had sent that connection nothing, so it omitted the notice that makes the gateway flush its queue or send a gap. The client's own leave then overtook the queue.

**Fix.** Every connection that has had an earlier attachment gets that notice. Sending it to all would double the deliveries at the end of a town hall.

**Test.** `TestEndAfterATakeoverGivesASlowReaderAGapBeforeItsLeave` in `internal/sfu/control`.
