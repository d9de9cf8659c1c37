// Package report computes the metrics of a run from its records, and writes them as JSON, text and HTML.
//
// # Validity
//
// A run is invalid, and fails, if:
//
//   - no participant joins within its duration, or no join is admitted or refused for lack of capacity;
//   - a fault was due, and no fault with its action and target ever found a process or client;
//   - a participant was neither admitted nor refused for lack of capacity, and got a fatal error or waited over 5 s. The
//     wait leaves out time in which its link was under 300 kbps, 5 s after each server fault, and an outage of the store's
//     majority, every gateway or every node until 35 s after its end;
//   - on an existing cluster, a participant whose link worked got no packet for over 3 s, was sent none of over 3 s of the
//     others' speech, or had a rejoin of over 5 s, and that lasted until the end or no --fault-at or drain explains it.
//     Speech that can still be in its uplink at the end does not count;
//   - on an existing cluster, a participant with media waited over 5 s from its admission for its first packet. The wait
//     leaves out 5 s after each --fault-at or drain, and time in which its link was under 300 kbps, with the 3 s after that;
//   - a --fault-at matches no node, and a takeover is spurious;
//   - the generator of load fell behind.
//
// The summary and skipped_faults list each fault that did not run, such as one that --duration cut off. The last line, PASS
// or FAIL, counts them, and the participants who were never admitted.
//
// # Metrics
//
// A frame is on time if it is decodable within 400 ms of capture, or 1 s for a screen share.
//
// A receiver is measured from 2 s after its join request until it leaves. Rejoins and store outages do not stop that; only a
// refusal for lack of capacity moves the start, to the next request. A receiver's last 400 ms are left out, because their
// media is not yet late. Time in which the receiver's downlink or the sender's uplink is under 300 kbps is reported apart,
// as on_slow_links.
//
// mean gives each participant equal weight. worst_1_percent is the mean of the worst hundredth, rounded down but at least
// one, of those who were present for 30 s or more; short_stay_count counts the others. The lists and plots of the worst
// participants include them.
//
// # Video stall
//
// A gap of more than 200 ms (screen share: 1 s) between the on-time frames of a tile counts in full. Stall is stalled tile
// time over tile time.
//
//   - Gaps are lengths in capture time, between frames that are decodable in time. The figure does not model a browser's
//     playout buffer, which on weak links shows most frames later than 400 ms; displayed pictures are measured apart.
//   - A tile's time starts when the client subscribes, so the wait for its first frame counts, even while its sender is
//     still connecting.
//   - A tile is left out while the client has been told that it is paused. The rest of a gap around a pause counts, however
//     short.
//   - Paused tiles count as stalled where fewer than the owed number are unpaused. That number is max(1, floor((0.7 × R −
//     100 kbps) / 100 kbps)), where R is the lowest downlink rate of the last 3 s, and at most the layout's.
//
// These variants stand beside it. worst_1_percent_with_pauses counts the first 400 ms of every freeze, even if the tile was
// paused. worst_1_percent_shown counts only the frames that the tile showed. mean_by_arrival measures gaps between decode
// times, as if there were no playout buffer. mean_without_sender_start leaves out the stalls within 2 s of the sender's join
// request.
//
// # Other figures
//
//   - audio_loss: the share of other members' spoken frames that were not on time. A member's speech counts from the
//     acknowledgement of its join.
//   - quality_mean, quality_p5: unique on-time audio and video payload, over the integral of the lesser of downlink rate and
//     demand; at most 1 for each participant. Demand is 32 kbps for each speaker, plus each tile's layer, capped at the best
//     that fits in 80% of its sender's uplink with the lower layers and audio.
//   - delay_p95_ms: from capture to decode, of all sharp frames, late ones too, and of the shown fallback frames. It is
//     rounded up to 5 ms, or 50 ms above 500 ms. delay_p95_ms_by_sender divides it by the sender's profile, and
//     delay_p95_ms_within_region and delay_p95_ms_across_regions divide that between equal profiles.
//   - underrun_share: of the 2 s windows in which demand exceeds the estimate, sampled every 500 ms, those with under 90% of
//     the estimate sent.
//   - estimate_error_median: the estimate's relative error against the true rate, in those same windows.
//   - failover.audio_gap_*, video_gap_*: from a fault until media is back, with no clock stopped by a link. Audio has a
//     sample only if someone else speaks at the fault, and leaves out later silence. Drains appear only in failover.faults.
//   - failover.faults[].longest_audio_gap_ms: the longest run of a speaker's frames that were not on time, from the fault
//     until 5 s after the move, between members of one profile. Use it for drains.
//   - keyframe_requests_per_sender_max: the most PLIs and FIRs that entered one affected sender's link in the 3 s after a
//     fault. A FIR that names a camera and a screen counts once, and causes a keyframe of each.
//   - new_standby_p99_ms: from a fault until a receiver that moved is connected to a standby of its new owner. The room's
//     second standby counts.
//   - spurious_takeovers: changes of a room's owner that no fault of the old owner explains. planned_moves were announced
//     without a failure, and needless_takeovers are the rest.
//   - rejoins_without_fault: rejoins that began while no fault had hit the client's node, and over 5 s after the start and
//     end of every server fault.
//   - paused_share, fallback_share, speaker_fallback_share: tile time that is paused, or shows a picture under 180p; the
//     last for the dominant speaker's tile alone.
//   - picture_changes_per_tile_minute: changes between paused, fallback, and 180p or better.
//   - message_delay_p99_ms, message_delay_p99_ms_from_same_link: from the sending application to the receiving one, for
//     reliable data messages that overlap no fault and no checker.Aftermath.
//   - display_delay_p50_ms, display_delay_p95_ms: from capture until a tile shows the picture, the playout buffer included.
//   - unprotected_share: measured time in which a client had no connected standby, or a fault had hit that standby.
//   - joins.refused: participants who got any refusal. Those admitted later count in admitted too, and the others in
//     never_admitted.
//   - join_periods: the figures of joins for each distinct join setting of the room groups, so that a surge shows alone.
//   - joins.phases: consecutive parts of an admitted participant's first join, with retries. connection ends with the
//     handshakes of TCP and WebSocket on the emulated link, commit with the acknowledgement, offer with the first offer, ice
//     with the first selected pair, dtls with the first handshake, and audio as first_audio_p99_ms does. A phase that never
//     ended is not counted. Under load, a real connection that opens later than the emulated one delays commit.
//   - joins.first_audio_p99_ms, first_video_p99_ms: from the join request, where somebody was already speaking, or already
//     publishing.
//   - keyframes_per_sender_minute: key pictures, each counted once for all its layers.
//   - layer_switches_per_tile_minute: changes of the decoded simulcast or spatial layer.
//   - lip_sync: the error between a speaker's audio and video when sender reports align them, and the share of those frames
//     that came in a slot which a browser synchronizes with that audio.
//   - cost, generator: only in load. A run in which the generator fell behind is invalid. cost.residence_p50_ms and
//     residence_p99_ms are the time inside the node.
//
// The cost figure is cost.participants_per_core of scenarios/node-cost.yaml, at a load with no violation and a stall under
// 0.1%.
//
// # Causes
//
// breakdown divides stall and audio loss by cause and by SENDER>RECEIVER profile, and lists the worst participants. The
// parts add up to the figures. Causes are inferred, since the checker cannot see inside a node, and affect no metric. The
// first row that fits applies. A link is congested if it delays packets by 120 ms, or for a downlink, halved in the last
// second. A witness is another receiver to whom the node forwarded the same media in time.
//
//   - late join: audio only: the sender or receiver had no media session yet.
//   - downlink: paused below owed: the tile was paused for the receiver's link, and was owed.
//   - failover: it began within 1.5 s of a fault that affected the receiver or the sender, during the silence of its node,
//     or around a later move.
//   - downlink: resume from pause: it is the wait for a frame after such a pause.
//   - distance: the two links' propagation alone takes 90% of the deadline.
//   - tile start: the tile had not played yet.
//   - downlink: collapse, sent, downlink: loss: the media entered the link in time, which was congested, or was not.
//   - uplink: rate collapse: no witness, and the sender's pacer and uplink were congested.
//   - uplink: layer stopped: no witness, and the sender did not encode the tile's layer.
//   - downlink: collapse, withheld: the media was not forwarded in time, and the downlink was congested. For audio, uplink:
//     loss comes first.
//   - uplink: keyframe wait, uplink: loss: no witness, and the uplink is lossy. The stall ended with a keyframe, or did not.
//   - downlink: keyframe wait: the stall ended with a keyframe.
//   - speech start: it was in the first 100 ms of a turn.
//   - node: withheld or late: anything else, such as a repair on the uplink that left too little time for this receiver's
//     link.
package report
