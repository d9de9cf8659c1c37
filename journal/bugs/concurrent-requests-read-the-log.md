# Concurrent server API requests failed, and stalled the gateway's other rooms

**Found by** an independent tester (a model).

**How it showed.** One `POST mute` for each of 300 members, sent at once to a room with 3,300 changes in its log, got 236 answers 503. Data messages in other rooms at that gateway took 1.35 s, and 3 s when the caller repeated its requests.

**Cause.** Each request on a room or member read and decoded the whole log on the gateway's loop. Most of the reads exceeded the store's timeout.

**Fix.** A gateway runs one read for each room. Requests that arrive meanwhile share the next read, so none gets a state from before its arrival. All 300 mutes are now confirmed in 0.6 s, and the longest echo in another room is 0.14 s.

| Option | Verdict |
|---|---|
| Join the read in progress | Rejected: its result can precede the request, so a member who had just joined would get 404. |
| Read only the members | Rejected: under header format 2, recent members exist only in the log. |
| Limit the reads of all rooms together | Rejected: one long log would delay the requests on other rooms. |

**Cost.** A request can wait for one earlier read of its room. Concurrent requests on different rooms still read one log each.

**Tests.** `TestConcurrentRequestsShareTheReadsOfARoster`, and `TestSharedReadReturnsNoStateFromBeforeItsRequest` for the first rejected option.
