# Rooms that shared a congested link between regions lost a quarter of their audio

**Found by** an independent tester (a model), on processes.

**How it showed.** Five rooms of two offered 4 Mbps to a link of 2 Mbps for as long as its cap lasted. They received 73 to 84% of their audio and no video, and reported up to 41 rejoins.

**Cause.** Each room's channel took the full queue for a longer route, because its own cuts did not shorten it. It then returned to its lowest layers and full parity.

**Fix.** [A route is recognized by its step, and a severe queue gets no parity](../relay-congestion.md#several-rooms-on-one-link).

**Test.** `TestRoomsThatShareACongestedRelayPathKeepTheirAudio` in `internal/media/forwarder`. `TestRoomsThatOpenOnAFullRelayQueueKeepTheirAudio` is marked for what remains.
