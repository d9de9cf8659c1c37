# Rooms behind a relay buffer of 25 to 30 ms lost a tenth of their audio

**Found by** an independent tester (a model), on processes.

**How it showed.** Five rooms offered over 3 Mbps to a link of 1.7 Mbps, received 86 to 93% of their audio, and reported up to 40 rejoins.

**Cause.** A small buffer fills between two reports, and the relay took that step for a longer route. It then returned to its lowest layers and full parity.

**Fix.** [A delay that has fallen under withholding is a queue's](../relay-congestion.md#a-queue-is-what-drains).

**Test.** `TestLimitStaysCertainIfASmallQueueDrainsAndRefills` in `internal/media/relay/channel`.
