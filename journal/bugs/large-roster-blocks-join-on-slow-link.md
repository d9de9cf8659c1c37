# A client on a slow link could never join a room with a large roster

**Found by** two independent testers (models). With 300 members and an attribute of 480 bytes each, `connect` failed after 30 s on a link of 300 kbps, in both SDKs. A member that had to catch up on 256 changes lost its connection five times.

**Cause.** `joined` and `roster` were single WebSocket messages. A client closes a connection after 3 s without a whole message, and the next attempt began at the first byte.

**Fix.** The gateway sends those of over 32 KiB as the `fragment`s that data messages already use, which earlier SDKs parse too. The SDKs count their 10 s for `joined` from the latest fragment, and dial no further gateway while fragments arrive. The gateway's timeout for a batch of data starts once the roster ahead of it has drained.
Longer timeouts were rejected, since they delay the departure from a hung gateway. A browser cannot see the progress of a single message.

**Cost.** Each fragment is compressed alone. The socket's writer encodes them, so the gateway's loop does no more work.

**Tests.** `TestLargeRosterReachesASlowLinkAheadOfTheRoomsMessages`, `TestFragmentsOfAMessageLargerThanTheQueueArriveInOrder`, `TestJoinedMayOutlastTheAttachTimeoutWhileItsFragmentsArrive`, and its twin in `test/web/data.test.js`.
