// Package checker records what each synthetic participant observes, and checks the records against the five promises
// of the README. It shares no decision logic with the servers. Every time is a duration since the start of the run.
//
// Each violation is counted under the promise's key in violations. violation_messages describes the first 20 of each.
//
// # Promise 1, roster
//
// Acknowledged joins and leaves are durable, and everyone sees one order.
//
// The evidence is each client's requests, acknowledgements, snapshots and changes, the reads of the server API, and a final
// read of each room while its members are still connected. These are violations:
//
//   - A client sees a version out of turn, or two witnesses disagree about a version. A snapshot may skip versions only
//     after a loss of the store, 10 minutes or 1,024 changes.
//   - A join or resume is confirmed, although it was sent after someone had seen the member's leave.
//   - The room's history is not linearizable. Porcupine checks the writes, the snapshots and the final read against a
//     sequential roster, and the linearization must be the version order.
//   - One join request creates two members, or a leave is acknowledged at a version before its commit.
//   - A member with a working link ends its call more than 15 s behind another member.
//   - The final read fails. After a loss of every store disk it is made when a gateway first serves a roster, and fails if
//     none does within 40 s. It may fail if the scenario left a majority of the store members down (checks.unread_rooms).
//     Packet loss and a rate limit do not count.
//
// A room may be deleted 10 minutes after the last of its members has left, been removed, or had a link outage that excuses a
// timeout. Later joins are then checked as a new room.
//
// # Promise 2, decodability
//
// Every forwarded frame can be decoded.
//
// A tap decrypts each packet as it enters the receiver's link, before any loss, and parses it with other code than the
// node's. These are violations:
//
//   - A slot changes sender, source or layer other than at a keyframe.
//   - A frame's true reference was skipped, or was forwarded only in part. A frame may be abandoned if nothing references
//     it.
//   - The rewritten headers mislead a receiver that follows Chromium's rules: they omit a true reference, or name a frame or
//     picture ID that never comes, or a timestamp, picture ID or TL0PICIDX is out of order, or a sequence number was never
//     sent.
//   - One SRTP or SRTCP key, SSRC and index carries two ciphertexts. An index more than 255 behind the highest counts as
//     such.
//   - The client's own receiver hands its decoder a frame that is corrupt or lacks a true reference, or gets media from
//     another room.
//
// Packets lost before the link show as gaps in the transport-wide sequence (checks.unobserved_packets). Each owner starts
// that sequence at 1 more than a multiple of 1,024, so the loss of its first packets shows too. The tap then resumes at the
// slot's next base-layer frame.
//
// # Promise 3, failover
//
// Audio is back in 1 s and video in 3 s, or the client is told to rejoin by then.
//
// A receiver is affected if a fault, a drain included, hits the node that last sent it media. The promise is also checked if
// it hits another member's node, which adds nothing to the gaps of the report. Audio is back with the first spoken frame
// that was captured after the fault. Video is back when every unpaused tile, and at least the owed number (see package
// report), has shown such a frame, of either stream; a tile that appears later is not awaited, but can be an owed one. A
// sender counts once it has a media session and its join request is 2 s old. If the node keeps forwarding for a while and
// the receiver moves later, the promise is checked again from the node's last packet.
//
// The clock stops:
//
//   - for audio, while nobody else speaks;
//   - while either direction of the receiver's link is under 300 kbps, and for 1 s after it falls by half or more;
//   - likewise for the senders' links, but only if that holds for every speaker, or for every tile that is still needed.
//
// A frame in a tile that is listed as paused counts only when the pause ends.
//
// A rejoin counts if its request leaves at the instant of the notice, and if it does not end without an offer. It covers
// every fault until its last offer. It must restore media within 5 s. That clock ends at a further fault. It stops while
// more than one process has a fault, or the only node or gateway of a cluster that the run has started.
//
// A sender's own rejoin stops no clock. checks.rejoining_sender_violations says how many violations had no other cause.
// failover.rejoins counts the affected receivers that rejoined, failover.ice_restarts those whose path needed an ICE restart,
// and failover.new_sessions those whose peer connection was replaced. The restarts that only add a standby are not counted.
//
// # Promise 4, bitrate
//
// A node sends at most 110% of its estimate in any 2 s.
//
// Each RTP packet carries the node's estimate and send time. The checker integrates the estimate along the node's clock, and
// tests every window in steps of 1 ms. All IP bytes from that node count, RTCP and STUN too. Each node and session has its
// own windows, from its first estimate on, and the fault search also adds up all nodes' bytes. Overlapping windows
// count as one violation. A missing estimate is a violation, and so is one under 60 kbps, which cannot carry an audio
// stream. checks.peak_window_ratio is the highest ratio of the run. A packet that the network delays by up to 32 s counts at
// its send time. One without a send time of its own, such as RTCP or a resend of audio, counts at its arrival.
//
// # Promise 5, dropped_calls
//
// No admitted call is dropped.
//
// An admitted member that did not ask to leave, and that no request of the server API covers, must not be removed from the
// roster, get a fatal error, or end the run with over 15 s in which no node sent it anything or its rejoin was pending. A
// timeout is excused if the member's own link was under 60 kbps for 25 s within 30 s, and it has not returned since
// (checks.lost_to_link).
//
// The next two checks cover the rooms that have signalling traffic.
//
// # Restrictions
//
// Key restrictions: a confirmed mute, removal or end holds.
//
// A request is confirmed by 200, or by 404 for a repeated removal or end. It covers the members who were admitted before it.
// These are violations:
//
//   - After the confirmation, a covered member captures a frame that a node sends to an open client.
//   - After a confirmed removal or end, a covered member is sent such a frame, or a later data message from it or to it is
//     delivered.
//   - A read that starts after a 200, 202 or 404 lacks the effect.
//
// From the first request that covers a member, promise 3 and the metrics do not count its media.
//
// # Data messages
//
// Key data_messages: each reliable message reaches its recipients once, in one order.
//
//   - A delivery must have the text that was sent, and go to a recipient who had not joined after the echo.
//   - All members see one index for a message, and rising indexes. A sender's messages keep their order. A message whose
//     last copy was destroyed may get a second index if its sender is told of a gap, and the indexes may fall after that
//     gap.
//   - Once a message has been echoed or delivered, no recipient may skip it, or lack it for 15 s on a working link, unless
//     it has expired or lost its last copy, and a gap says so. For a destroyed message the gap may come later.
//   - A gap is allowed only after a message's last copy was destroyed, after a loss of the store and a node, or 60 s after
//     the receiver's previous message was sent. load cannot see the copies, so it counts all as destroyed once the store
//     and a node are lost. The last delivery of a call that ends may be a gap too.
package checker
