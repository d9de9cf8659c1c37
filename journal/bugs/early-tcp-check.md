# An ICE check over TCP was lost if it preceded its credentials

**Found by** a developer (a model), while testing [the replacement of a failed connection](firefox-silent-after-ice-failure.md) in Firefox with UDP blocked.
In 10 of 10 runs the new session never connected, so the call had a gap of 5.2 to 5.4 s. The session after it lacked a standby for 15 s.

**Cause.** A node drops a check with unknown credentials. The owner's worker gets those of a replacing session only with the answer, and a standby by replication.
Over UDP the client's retransmission covers that race. Firefox's log showed one check on the TCP connection, and no response.

**Fix.** The node delivers the first check of a TCP connection to its workers again, seven times in 5 s, until it has answered on that connection.
Installing the credentials with the offer was rejected: it would end the old session early, and would not cover the standbys.

**Result.** In two runs the gap was under 0.9 s. After a failed join, both standbys reached the next session within 2 s.

**Cost.** An unanswered connection holds a goroutine and one datagram for 5 s, and its check counts as dropped up to eight times.

**Tests.** `TestTCPCheckThatPrecedesItsCredentialsIsAnswered` and `TestRedeliveryEndsAtAnAnswerOrItsLimit`.
