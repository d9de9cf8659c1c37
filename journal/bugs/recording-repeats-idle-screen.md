# A recording had an idle screen's picture twice, and the next slide late

**Found by** an independent tester (a model), as a lead.

**Cause.** A node sends the last frame of an idle screen's replay late or again, for a browser that connects its element after the burst. A new slide queued behind that frame, whose timestamp is that of its departure.

**Fix.** A tile with `omitsHistory` gets the replay once and at once.

**Tests.** `TestTileWithoutHistoryGetsEachPictureOnceAndAtItsTime` in `internal/media/forwarder`.

**Not a bug of the recorder.** The same tester saw a Firefox slide 1 s late. With 14 changes of a canvas's size, the sender's own `framesEncoded` and `frameWidth` showed that Firefox encoded the previous picture at the change, and the new one with its idle repetition 1 s later. The file had each of 12 pictures within 65 ms of its encoding, and listed gaps for the two that the upper layer never encoded.

**Not fixable here.** `TestRecordingHasTheScreenThatIsIdleAtItsStart` needs the present picture without the earlier ones that it references. That takes a VP8 decoder for inter frames and an encoder, and the project has neither without cgo. Storing the chain would put pictures from before the start in the file. The time is listed as a gap.
