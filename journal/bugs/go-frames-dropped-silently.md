# The Go SDK accepted frames that could never arrive

**Found by** an independent tester (a model). A program that followed the Media section sent nothing and got no error. Opus frames of 1,024 to 1,100 bytes vanished.

**Cause.** The section omitted `Publishing`, and frames of a source that is off are dropped. The SDK's size limit exceeded the node's, which is RED's block size.

**Fix.** `SendAudio` and `SendVideo` refuse a source that was never on, a token without the right, a room without media, an oversized frame and a level over 127. An error for every source that is off was rejected: an administrator's mute would end each program that treats the error as fatal.

**Cost.** A program that starts muted and already sends frames gets errors until its first unmute. The changelog has the upgrade step.

**Test.** `TestFramesThatCannotArriveAreRefused`.
