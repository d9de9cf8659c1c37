# A recording lacked the packets beside a pause, without a gap

**Found by** an independent tester (a model), as a lead.

**How it showed.** A loss on the relay dropped the last packet before a pause, and the manifest listed nothing. The same held for the first packet after it, and for any loss within 50 ms of either.

**Cause.** The recorder widens each proven silence by 50 ms, since its times and those of the frames are converted separately. That exceeds two packets.

**Fix.** A proof names the frames at its edges by their checksums, and loses its tolerance at an edge whose frame has not arrived. Skipped sequence numbers outside every proven silence get no tolerance either.

| Option | Verdict |
|---|---|
| A tolerance under one packet | Not built. A correction of the sender's clock exceeds it, and would list false gaps. |
| Compare the lengths of the pause and its proof | Not built. Nodes forward the first 0.5 s of a browser's silence, so the lengths differ without a loss. |
| Sequence numbers alone | Not enough. A slot renumbers after a pause. |

**Cost.** Up to 10 bytes for each reported period, and one CRC for each audio frame of a recorded room. A lost packet whose bytes equal those of another recent one, or of an earlier edge, still goes unnoticed there.

**Tests.** `TestLostPacketBesideAProvenPauseIsAGap` and `TestRepairedPacketBesideAProvenPauseIsNoGap` in `internal/recording`, and `TestProofOfAPauseNamesTheFramesAtItsEdges` in `internal/media/forwarder`.
