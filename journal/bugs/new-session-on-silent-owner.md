# A rejoin took over 5 s on an owner whose outgoing media was lost

**Found by** the extended search, seed 6000304. Both other nodes crashed and returned, and the remaining owner lost its packets to clients.

**Cause.** The owner had recently lost a standby, so it assumed that the clients had followed that node, and replaced their sessions 0.1 s after it had appointed new standbys.
The first offers listed no standby, so none could reach a client and take over. Only the next sessions listed them, 3 s later.

**Fix.** A session that replaces one without a path lists the standbys at once, if no client answers the owner. The takeover comes at 7.05 s instead of 10.25 s.

**Cost.** The client checks the standbys' candidates during that session's handshake. That was not measured.

**Test.** `new-session-on-silent-owner.yaml` in `TestPastFindingsStayFixed`.
