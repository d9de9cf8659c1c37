# A recording is stored state of its meeting

## Problem

The recorder's roster entry was the only record of a recording ([recording.md](recording.md)). A successor was admitted only after a gateway had reported the first one's closed connection.
When the recorder's machine failed with its gateway, nobody reported that. The members saw the notice for 36 s more, and the entry's timeout then ended the recording for good.

## What is stored

| Option | Result |
|---|---|
| Keep only the entry, and never time it out | The notice would claim a recording while nobody records, without end. Not built. |
| A state with the values on and interrupted, and an entry that keeps its 30 s | A recorder could continue its files after an outage of 30 s. But it would record again the moment its link returns, while an application that shows only `isRecording` shows nothing or has shown a false notice. Not built. |
| **`RoomState.RecordingVersion`, and an entry that exists only while its recorder is alive** | Chosen |

The two facts that the first design feared now mean different things: the state is what the host has asked for, and the entry is who receives. State without an entry is an interruption, which each client derives.
Earlier SDKs see the entry come and go, so their notice is right too. A meeting of an earlier release that has only the entry gets the state at its owner's next tick.

A start is staged directly before the first recorder's join, in the same transaction. So `no-recorder` has staged nothing, and no recorder can have joined for it.
Answering `unavailable` for a recorder without a connection was rejected: the SDKs repeat that without end, and the repetition of a start that no change names could undo a stop.

## Signs of life

| Sign | Alone it fails because |
|---|---|
| The connection at the gateway | A machine without power closes none, and the gateway waits 15 s |
| An answer to the owner's `recorderStatus` of each second | A recorder whose gateway is down still records well |
| Acknowledged media | A recorder whose UDP is out for a few seconds would lose its entry and its files, although nobody could do better |

Either of the last two counts. After 2 s without both, another recorder may join, and after 4 s the entry leaves. Another may also replace one that has had no media for 3.5 s. A successor started 2.8 s after the crash of a recorder and its gateway.

The successor lists the time since its predecessor as a gap. The first version dated that from the last sign, and the random-fault test found up to 1.2 s unlisted: a sign of media lags the failure by 0.7 s, and by more from another section. It now uses the last answer, or the predecessor's manifest if that is in the same output directory.

That time was at first only in the owner's memory, so the next owner [understated the gap](bugs/gap-between-recorders-is-understated.md). The time of the recorder's stored leave is no bound, since after a power loss a later owner stages it.
The recording's start is one, but would list hours of good files as a gap. So the header has the latest sign, which is written every 5 s.

## A recorder without media

Removing its entry would tell nobody: it has signalling, so it joins again within 250 ms, and each cycle makes a directory. Its entry must also be there at the moment its media returns.
So the entry stays, and if the recorder still answers after 2 s without media, the owner stores `RoomState.IsRecorderStalled`, until any recorder has media again.
The first version also set it for a crashed recorder. The page then showed "Recording" beside the interruption, and the interruption beside its successor.

## The notice

A client acknowledges each `joined`, also that of an earlier SDK. So at a recorder's join the owner sends a confirming `joined` to each member who may publish, and tells the recorder who has not acknowledged it. A member that joins later has the entry in its first roster.
Storing the acknowledgement in the roster was rejected: it costs a change for each member, 1,000 in a large room. So was a filter on the nodes, which needs the flag in every section and mirror.

## Cost

- A recorder that is cut off entirely for 4 to 30 s now continues in a new directory, where it used to continue its files.
- One write of the header every 5 s in a recorded room, and two roster changes for each outage of a recorder's media.
- SIGTERM of a recorder no longer ends its recordings.
- One message to each member who may publish at each recorder's join, and one to the recorder each second.
- The recording's time 0 waits up to 500 ms for the media session and the notices, so that a start without a fault has no gap in its sound.
