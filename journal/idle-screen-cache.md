# One cache for an idle screen

## Problem

A source such as a canvas encodes only when it changes, and so answers no keyframe request. Its picture existed in two caches, the track's frames and the bridge's packets,
and [six kinds of viewer](bugs/idle-screen-misses-other-workers-and-sections.md) reached neither.

## Design

1. The track's cache in the sender's partition is the only source. While any other partition reports `NeedsChain`, it packetizes the cached frames once. Local mirrors read that copy, and the bridge sends it to the sections that ask.
   The bridge's cache is gone, with its copy of every screen packet, and so is the relaying of screens that no other section shows.
2. A sender's partition without a chain asks the sender. The Go SDK repeats its encoded frames. The JavaScript SDK makes the source repeat its last frame, which the browser encodes as the requested keyframe.
3. Copies and repetitions carry `ExtensionCached`. Such frames fill the cache and are offered to no tile, so neither a playing tile nor a recorder gets old pictures.
4. A tile and its replica name the last picture that feedback has confirmed. A repeated chain is replayed only if it leads to a later one.

## Options that lost

| Option | Why |
|---|---|
| Replicate the chain to the standbys (on paper) | Up to 8 MiB to two nodes at each pause of each screen, beside the heartbeats. It covers neither a change during the takeover nor a new session |
| Keep the packets in the sender's partition (on paper) | A second copy of every screen packet |
| Recognize a repetition by its old timestamps (on paper) | A new owner has no sender report yet, and would date the frames by their arrival |
| `replaceTrack(null)` and back, to make Chromium repeat a frame | It passed the first experiment, and then failed in 6 of 9 runs: probably the frame is repeated before the new sink is connected to the encoder. A further sink on the unchanged track passed every run |
| Repeat a frame in the browser only on a request | A canvas that stopped before its encoder started sent no packet, so the node had no SSRC to request. A recording lacked it in 2 of 9 runs, and in 3 of 3 if it stopped before its publication |
| Repeat every layer that the Go SDK holds | A stopped upper layer of 336 KB preceded a lowest one of 17 KB, and the picture took 12 s |
| Store the chain in a recording with its earlier frames hidden (on paper) | The file would hold slides from before the members' notice, and the recorder has no decoder |

## Cost

The Go SDK holds up to 10 MiB for a screen, and a repetition takes half of its uplink's estimate. A sharing browser reads its sender's statistics every 300 ms. A node sends 12 bytes of RTCP a second while it lacks a picture.
A tile that gets a changed picture by replay passes through the earlier ones since the keyframe. A VP9 screen is copied on its lowest layer only.
