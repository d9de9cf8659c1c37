# A call record missed the uplink's lost audio

**Found by** a review (a model), in a comparison of records with emulated links.

**Cause.** The Go SDK resends audio under the same transport sequence number, and Firefox's audio has only RTP sequence numbers. A resend filled the gap that the meter had counted: 1 of 100 losses remained.

**Fix.** For such clients a packet fills a gap only within three quarters of a round trip. Applying that to Chromium, which numbers each resend anew, would only take reordering for loss. The simulator's synthetic clients resend like the Go SDK and negotiate like a browser, so their figure stays low.

**Test.** `TestUplinkLossCountsAnAudioPacketThatAResendHasReplaced` in internal/media/forwarder/quality_test.go.
