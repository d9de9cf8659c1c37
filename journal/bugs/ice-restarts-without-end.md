# ICE restarts that repaired nothing never led to a new session

**Found by** a developer and an independent tester (models). After its ICE state `failed`, Firefox sent checks but no SRTP. It restarted ICE every 0.9 or 2.8 s for as long as it was observed.

**Cause.** Each request raises the watermarks in the next beacon. So every rejoin ended, and the SDK's timeout for a new session never expired.

**Fix.** The owner replaces a session whose path works, and whose client has repeated its request for 2.5 s without sending media. This ran only in the simulator.

**Cost.** Such a client gets a new session, with its handshake.

**Test.** `TestSessionThatSendsOnlyICEChecksIsReplaced`. Without the fix, its clients restarted ICE 16 times in 15 s.
