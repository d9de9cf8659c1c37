# Clients that had just connected let the minority of a partition take rooms

**Found by** `TestZoneFaultSplitsNoRoom`, once [the simulator's dials](simulator-dials-too-fast.md) took their true time. In 1 of 60 seeds, the zone without the store's majority took six healthy rooms, and the run had 34 rejoins.

**Cause.** An SDK counted silence from its session's first offer. After a handshake of over 300 ms it sent `ping.mediaSilent` before its first packet could have arrived: 25 times in 40 joins at round trips of 100 to 160 ms.
Two such reports just after a partition are a gateway's proof that the silent owner has lost its clients too.

**Fix.** A session reports silence only after its first packet, or during a rejoin. Counting from the end of the handshake was tried first. It left 32 reports in 40 joins at 250 to 400 ms.

**Cost.** If the owner fails between a client's handshake and its first packet, that client reports it at its rejoin, and not at once. Earlier SDKs still send the false report.

**Tests.** `TestClientThatHasJustConnectedReportsNoMediaSilence`, and "a session reports silence only after its first packet" in `test/web/media-supervisor.test.js`.
