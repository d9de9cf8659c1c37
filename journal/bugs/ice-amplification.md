# One ICE check drew up to 1,469 packets, and other gaps in the media port's guards

**Found by** independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| One check from an address that never answers drew up to 1,469 checks | Retries ran until consent expired, and the silence detector kept making them urgent | An address that has never answered gets 7 checks with backoff, and one more for each further request |
| 20 Mbit/s of authentic checks were not limited | Only SRTP reached the limiter | Authentic checks are charged too. Forged ones are not, or they could displace the client's media |
| DTLS after the handshake and unmatched STUN responses were not counted | No branch for them | They count as `NotForwarding` and `Authentication` |
| Media went on for 32 s without a response | The 30 s counted from the next keepalive | They count from the response |

**Cost.** A first nomination that is lost is repeated after 20, 60 and 180 ms, not every 20 ms. A takeover uses a confirmed address, and is unaffected.

**Tests.** `TestAddressThatNeverAnswersGetsFewChecks`, `TestConsentEndsThirtySecondsAfterLastResponse` and `TestChecksAreRateLimitedAndStrayPacketsCounted`.
