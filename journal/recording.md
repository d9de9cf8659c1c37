# Recording

## Problem

An all-hands could not be recorded. A bot on the Go SDK got three speakers, showed nobody that it recorded, and had to be started by hand.

## What is stored

[recording-state.md](recording-state.md) has since replaced this choice, and [recording-gaps.md](recording-gaps.md) the way in which gaps are found.

| Option | Why not |
|---|---|
| A flag in the room's state, and a recorder that follows it | Two facts can disagree: the flag is on without a recorder, or off while one still receives. A flag that nobody serves needs its own expiry, and an earlier release would drop it from the header. |
| An idle recorder in every room, promoted by a start | It keeps each room alive, doubles the joins of small rooms, and `subscribe` cannot be demoted. |
| **Only the recorder's roster entry** | Chosen |

The entry is both the notice and the right to receive, so the roster's guarantees cover crashes, reloads, late joiners, the audience and the enforcement of a stop.
It is recognized by its identity, so no stored format has changed, and earlier SDKs show a participant named Recorder. A token with that identity needs a further claim.

A start waits for 4 s in the owner's memory. The room admits a recorder only meanwhile, or in place of one that has quit, so a late or second recorder is refused.
The start's success stages a change that names it, which keeps a delayed repetition from undoing a stop.

## How a recorder finds a start

None of these but the last was built.

| Option | Cost |
|---|---|
| Poll `GET rooms` | A scan of every header in the store, several times a second |
| A key for each request, and a watch | A second record to keep consistent through restores and generations |
| A webhook | The operator's one webhook URL is taken |
| **Poll the nodes through a gateway**, like the search of calls | One message to each node every 250 ms, and no store. It is most of a start's time. |

## Every speaker

Several connections with three slots each would all get the same three speakers. Instead a session can ask for nine audio slots, which is all that a room offers:
its eight loudest microphones, and one screen. Those already cross partitions and sections. The six further slots have SSRCs and no m-lines.
Lifting the eight would make open microphones cost the square of the room's size again, so the manifest lists the periods at that limit.

Such a session always reserves nine streams, so that its probes raise the estimate before nine sources speak. That delays its first video by about 400 ms.

## Files

`ebml-go` encodes the elements. Its block writer was not used, because a failed write must be truncated to the last whole cluster, and the header rewritten after each.
Pauses are filled with silent Opus packets of 3 bytes, for players that count samples. An audio packet continues its predecessor while it is within 15 ms of its capture time.

The recorder accepts only VP8. A WebM track has one codec and cannot hold H.264, and the node already makes a sender switch.

## What failed

- Each camera's file began with the node's cached chain: up to 96 KB of video from before the notice. The first run with browsers showed it as a 180p keyframe at time 0.
  A recorder's tile now waits for a new keyframe. An idle screen may never send one, so it still starts from the cache.
- The watermark reports no failure shorter than its own steps. A killed node cost only about 40 ms of audio, so a takeover is listed as an interruption too.
- Composing 41 s at 1080p took about 100 s on three busy cores, hence `--height`.

## Figures

From a busy machine, with `node test/browser/experiments/recording-sync.js`: Chromium flashes and beeps each second, beside Firefox and a camera that starts as H.264, and the owner is stopped after 12 s.
In 25 of 25 beeps the audio file was 0 to 47 ms later than the video file, with a median of 12 ms; the canvas has 33 ms between frames. In the composed video it was −29 to 38 ms.

On a tmpfs of 1.5 MB, the recorder ended after 10 s with the error and a complete manifest. Chromium and ffmpeg played and sought in those files, and in those of a killed recorder.

docs/recording.md has the times, from a quiet machine and not tuned on. A start waits mostly for the next poll; a long poll would remove that.
The 32 videos of the large room take 1.3 s to begin, and that delay was not traced. At 29 Mbps the recorder used 10 to 15% of a core.
No frame was further than 39 ms from its true capture time.
