# Journal

Each entry has one design decision: the problem, the options with their figures, and the choice. [bugs/](bugs) has one entry for each bug, and [known-bugs.md](known-bugs.md) the state of those of commit 0ebace08.
An entry describes its own time, and [docs/](../docs) the present. An asterisk marks one whose code is wholly or partly only in commit a0b6490.

## Control plane

- [Exposure records replace rival records](exposure-records.md)
- [Resumes commit](resumes-commit.md)
- [The store orders data messages](data-log.md)
- [Generations and retirement](generations.md)
- [Tombstones](tombstones.md)
- [Data messages through a loss of the store](messages-through-store-loss.md)
- [The store clock](store-clock.md)
- [An upgrade that does not mix releases](upgrade-without-mixing.md)
- [The slowest joins, mutes and callbacks](control-latency.md)
- [The longest callback of a large room](large-room-callbacks.md)
- [The size of the control plane](control-plane-size.md)
- [Splitting `control`: rooms, sections, sessions and replication](room-session-replication-split.md)
- [Packages scheduler and detector, and three clock types](scheduler-detector-and-clock-types.md)
- [Roster writes and placement](roster-and-placement.md)
- [Control traffic that does not grow with the cluster](control-traffic.md)
- [The CPU cost of a join](join-cost.md) \*
- [The control plane's limit](join-throughput.md) \*
- [Members before newcomers](admission-limits.md) \*
- [No arithmetic across hosts' clocks](clocks.md) \*
- [When the server API confirms a mute, removal or end](confirmation-evidence.md)
- [When a data message is acknowledged](data-durability.md) \*
- [Webhooks from the roster log](webhook-delivery.md) \*
- [Mutes after a restore from a backup](mutes-after-restore.md)
- [A drain discarded copies of ended rooms](drain-discards-ended-rooms.md)
- [Sans-IO cores on one kind of event loop](sans-io-cores.md)
- [The stored end of a meeting](meeting-end.md)
- [One admission check](admission.md)
- [A mute-all is one stored version](room-mutes.md)
- [A command has one outcome](command-outcomes.md)
- [The order of a client's last requests](last-requests.md)
- [An echo follows the commit of the text](echo-after-text.md)
- [One rule for `reset` and `dataGap`](room-history.md)
- [The key for data messages](message-encryption.md)
- [Work that grew with the number of rooms or members](bounded-work.md)
- [The upgrade from 0ebace08 does not roll](mesh-version-3.md)
- [The round trips of a join](join-round-trips.md)
- [What cannot be fixed without trust](limits-of-trust.md)

## Store

- [Shortening the store's pauses](store-failover.md)
- [A store member never resumes its Raft identity](store-recovery.md)
- [A store with a backlog](store-backlog.md)
- [Verifying a restart of the whole store](store-restarts.md)
- [An orderly stop of the store excludes a rollback](orderly-stops.md)
- [A copied data directory proves nothing](copied-directories.md)
- [Claims before resumes](claims-before-resumes.md)
- [The store beside an absent member](absent-store-members.md)
- [Recovering the store by lineage](store-lineage.md) \*

## Failover

- [Deciding that an owner has failed](takeover-detection.md)
- [A busy node must not look hung](interim-replies.md)
- [A lost region, or one that is cut off](region-detection.md)
- [Clients report the loss of a region](silence-reports.md)
- [Two standbys for each room](second-standby.md)
- [The client's watchdog](watchdog.md) \*
- [Rejoin by watermark](watermarks.md) \*
- [The strict reading of promise 3](strict-failover-deadline.md)
- [Smaller margins do not end the needless ICE restarts](rejoin-margins.md)
- [The tail of the failover gap](failover-gaps.md) \*
- [Media after a takeover, and what is left of the peak's worst 1%](takeover-resumption.md)
- [A failure detector that load fools less](failure-detector.md) \*
- [Nodes that run but serve badly](gray-failures.md) \*
- [Why a busy node looked hung](cascades.md) \*
- [A room stays whole when a zone is cut off](zone-partitions.md) \*
- [The rare misses of promise 3](rare-misses.md) \*
- [The common causes of late rejoins](promise-3-causes.md)
- [From the join to the first audio](session-setup.md) \*
- [Media paths: ICE roles, TCP and TLS](media-paths.md)
- [A node tests its suspicion with one room](trial-moves.md)
- [One decision for optional moves and standby changes](optional-changes.md)
- [Bounding the replication in a connection](replication-window.md)
- [A faster takeover after the loss of a region](region-takeover.md)
- [A rejoin that costs nothing](harmless-rejoins.md)

## Media

- [Porting the fallback stream to main](media-port.md)
- [Splitting the forwarder](forwarder-split.md)
- [The fallback layer in the node and the Go SDK](fallback-layer.md)
- [Parity across the fallback streams](fallback-parity.md)
- [Sending by deadline, from a model of the link's queue](deadline-sending.md)
- [A stall budget for large grids](stall-budget.md)
- [The worst 1%: what a collapse of the downlink costs](collapse-tail.md)
- [Picture changes, the speaker's picture, underruns and audio loss](picture-changes.md)
- [Time at 90p, and the limits of the goals for the peak](sharp-time.md)
- [One send path, and a joiner's first picture](one-send-path.md)
- [Links and calls that the peak lacks](tail.md)
- [Smoothness on links other than the peak's](other-links.md) \*
- [The downlink estimator](estimator.md)
- [Delay spikes, fades and collapsing uplinks](delay-spikes.md) \*
- [Allocation, and why weak links still stall](allocation.md)
- [Keyframes: surviving the wait for a lower layer](keyframes.md)
- [FEC on the downlink](downlink-fec.md)
- [Steering the uplink](uplink-steering.md)
- [VP9 SVC and H.264 in the one frame model](scalable-video.md)
- [The roofline for stall: an oracle one round trip late](oracle-roofline.md)
- [One clock for a Go recorder](capture-times.md)
- [One member's picture in another's tile](slot-changes.md) \*
- [A joiner's first picture](first-picture.md) \*
- [Weak uplinks, and which stall is physical](weak-uplinks.md)
- [One cache for an idle screen](idle-screen-cache.md)
- [Stall in rooms with a screen](screen-stall.md)

## Browsers

- [The fallback stream in browsers](browser-fallback.md)
- [The JavaScript SDK on fixed slots](browser-sdk.md)
- [What browsers display: the fallback layer, lip sync and the first picture](browser-display.md) \*
- [Measuring smoothness in real browsers](browser-smoothness.md)
- [Shortcuts, devices and returning to a call](meeting-page.md) \*
- [Where the status page gets its figures](status-page.md) \*

## Cost and scale

- [CPU cost of forwarding](media-cost.md) \*
- [The cost of the peak mix](peak-mix-cost.md)
- [A worker that is out of CPU](overload.md)
- [Audio keeps its CPU to the last](overload-audio.md)
- [Assigning sessions to workers](room-partitions.md)
- [Placement by region](regions.md)
- [A section in each region](regional-sections.md)
- [What distance adds to the stall](stall-across-regions.md)
- [An audience that other clients only count](audience.md)
- [The whole town hall](town-hall.md)
- [Rooms that span nodes: the control side](sections.md)
- [The relay between sections](relay.md)
- [Congestion of the relay](relay-congestion.md)
- [Repairing a path between sections](section-paths.md)
- [Letting a room span nodes](room-sections.md) \*
- [Promise 3 in rooms that span nodes](room-sections-failover.md) \*
- [Reviewing rooms that span nodes](room-sections-review.md) \*
- [The peak on 400 nodes](scale.md) \*
- [The peak on 400 machines in three regions](scale-regions.md), and [the earlier figures](scale-figures.md)
- [Where the time goes](where-the-time-goes.md)
- [One compression for each broadcast](shared-frames.md)
- [Comparing cost with LiveKit](livekit-comparison.md)
- [What the correctness fixes cost](cost-of-the-fixes.md), and [those since 0ebace08](cost-since-0ebace08.md)
- [Scripts for separate machines](separate-machines.md)
- [The peak at full size](full-size-run.md)
- [What the work on speed gained](speed-since-0ebace08.md), and [the figures before it](peak-figures-of-0ebace08.md)
- [The memory layout of forwarding, and profile-guided optimization](forwarding-layout.md)
- [What each message costs](message-cost.md)

## Features

- [Host commands, removals, and updates without the store](host-rights.md) \*
- [Lock, rights, blocks, hands, attributes and the waiting room](moderation.md)
- [Recording](recording.md)
- [A record of each call](call-records.md)
- [How close a call record is to its links](call-record-accuracy.md)
- [A recording is stored state of its meeting](recording-state.md)
- [A gap is whatever is not proven](recording-gaps.md)
- [The sound of a screen, and the return after a sleep](screen-audio.md)
- [A quality record for each call](quality-records.md) \*

## Testbed

- [A parallel, repeatable simulator](simulator.md) \*
- [One simulator, with a CPU](cpu-model.md)
- [Distance, CPU and gray failures in the testbed](scenario-keys.md)
- [How the checker records and judges](checker.md) \*
- [Measuring a tile that has two streams](guard-metrics.md)
- [Searching fault schedules](fault-search.md) \*
- [The search's failures to converge](failures-to-converge.md)
- [The long search's findings on standbys and rejoins](last-findings-of-the-long-search.md)
- [The control plane's invariants in the fault search](invariants-in-the-search.md)
- [Go tests on a slow host](slow-hosts.md)
- [Browser tests on a slow host](browser-tests-on-slow-hosts.md)
- [The load generator](load-generator.md)
- [Partitions between local processes, without root](local-partitions.md)
- [A synthetic client that is no kinder than Chromium](synthetic-sender.md)

## Reviews and results

- [A shorter manual](manual.md)
- [Promises that it had dropped](dropped-promises.md)
- [Undoing the easings](undone-easings.md)
- [Tests for the open bugs that had none](tests-of-open-bugs.md)
- [Baseline](baseline.md)
- [The black-box check of the new control plane](black-box-check.md)
- [The final check from outside](final-check.md)
- [The bugs that the journal of commit a0b6490 records](bugs-of-the-refused-work.md)
- [Checks that the change to watermarks had weakened](checks-after-watermarks.md)
- [Tests that were eased after they failed](eased-tests.md) \*
- [Independent check on separate machines](independent-check.md) \*
- [Leads about commit 7f5a4ee](leads.md)
- [Reports about media that led to no change](media-leads.md)
- [Verdicts on the failover faults recorded at 7f5a4ee](recorded-failover-faults.md)
- [Tests replaced with the upgrade and the store clock](replaced-tests-answers.md)
- [Corrections of the checker for destroyed rooms](replaced-tests-destroyed-rooms.md)
- [Replaced browser tests](replaced-tests-browser.md)
- [Tests replaced when the store began to order data messages](replaced-tests-datalog.md)
- [Tests replaced with exposure records](replaced-tests-enforcement.md)
- [Tests replaced by generations and retirement](replaced-tests-generation.md)
- [Tests replaced when resumes began to commit](replaced-tests-resume.md)
- [Replaced tests: the testbed](replaced-tests-testbed.md)
- [Tests changed with the detector](replaced-tests-detector.md)
- [Tests deleted or changed with the code for servers of 7f5a4ee](replaced-tests-loop.md)
- [Tests replaced with the message mirrors](replaced-tests-retention.md)
- [Tests changed with the tombstones](replaced-tests-revival.md)
- [The reproduction scripts on the rebuilt control plane](repro-scripts.md)
- [Results up to commit 7f5a4ee](results-7f5a4ee.md) \*
- [Results with regions](results-regions.md)
- [Review as a new user](review.md)
- [The extended search's findings on promise 1](roster-findings-of-the-extended-search.md)
- [Audit of the tests since 7f5a4ee](test-audit.md)
- [Review of the tests that changed since 59a92dc7](test-review.md)
- [Review of the tests that changed since 0ebace08](test-review-since-0ebace08.md)
- [Tests replaced with the checker's changes](replaced-tests-checker.md)
- [Tests that changed with the admission check](replaced-tests-admission.md)
- [Replaced tests: data messages and the room's history](replaced-tests-data.md)
- [Replaced tests of the recorder](replaced-tests-recording.md)
- [Tests that changed with the meeting page](replaced-tests-meeting-page.md)
- [The false alarms of the black-box check](replaced-tests-black-box.md)
- [Replaced tests: needless rejoins, and the mesh version](replaced-tests-rejoin.md)
- [Tests replaced with the checker's handling of delayed packets](replaced-tests-scale.md)
- [Tests replaced with the verification of successors](replaced-tests-standbys.md)
- [Tests replaced with the faster join](replaced-tests-joins.md)
- [The test replaced with the completion of an end](replaced-tests-interrupted-end.md)
- [Tests replaced with harmless rejoins](replaced-tests-harmless-rejoins.md)
- [Tests replaced with the cache for idle screens](replaced-tests-screens.md)
- [Tests replaced after repeated runs on busy cores](replaced-tests-timing.md)
- [Tests replaced with snapshots in parts](replaced-tests-snapshot-parts.md)
- [Changed models and tests of the last easings](replaced-tests-easings.md)
