# A new standby took 10 s to reach a client on a lossy link

**Found by** `TestGapsOfLossyLinksMoveNoRoomOfACutOffRegion`, when an unrelated timer changed its random draws. It had passed by its seed.

**How it showed.** With 15% loss, a room's new far standby lacked a member 7 s after its appointment, on 4 of 30 seeds.

**Cause.** An address that has never answered gets only seven checks. Their intervals tripled from 250 ms, so only four came in the first 8 s, and the client sends its own next request after 25 s.

**Fix.** Only the last of the seven waits for over 1.5 s. None of the 30 seeds lacks a member now.

**Cost.** A standby's checks outlast an outage of 10 s, not 18 s. An owner's span 7 s, as before.

**Test.** `TestStandbyChecksANewAddressOftenAndOnceLate`.

On one of those seeds, before and after, the far standbys took the cut-off region's rooms, presumably on the lossy clients' reports of gaps. No media was lost. That is not traced.
