# The bugs that the journal of commit a0b6490 records

The code of a0b6490 is not in the product. A model read the entries that it added, and listed the faults that commit 7f5a4ee has too, or may have.
Faults of code that only a0b6490 had are left out: sections, the fallback stream, parity, host commands and quality records. So are missed goals of speed and smoothness.
The rare misses of promise 3 share one row, and were not replayed one by one.

## Store and rosters

| Bug | Recorded in | State |
|---|---|---|
| A disk from before a wipe overrides intact ones | store-lineage.md | [Fixed](bugs/store-old-disk-overrides.md) |
| A corrupt or full disk keeps the store down | store-lineage.md | [Fixed](bugs/store-bad-disk-blocks-recovery.md) |
| An altered record is copied or served | store-lineage.md | Fixed: [copied](bugs/store-damaged-database-copied.md), [served](bugs/store-serves-altered-record.md) |
| The store does not form across distant zones | store-lineage.md | [Fixed](bugs/store-distant-zones.md) |
| Five races hide a loss of the store | store-recovery.md | [Fixed](bugs/write-hides-store-loss.md), with [a sixth](bugs/earlier-store-hides-loss.md) |
| Clock steps are ignored, and hosts' clocks subtracted | clocks.md | [Fixed](bugs/clock-steps.md) |
| Echoed data messages are lost | data-durability.md | Fixed: [partition](bugs/data-echo-before-replication.md), [notice of a gap](bugs/data-gap-unreported.md) |
| Restarts lose webhooks | webhook-delivery.md | [Fixed](bugs/webhooks-lost-at-restart.md) |
| A removed member returns with the same token | host-rights.md | [Fixed](bugs/removed-member-returns.md) |
| A removal is confirmed while a previous owner still serves the member | room-sections-failover.md | [Fixed](bugs/removal-confirmed-beside-rival.md); the check of last frames on real processes was not repeated |
| An update undoes an administrator's mute | host-rights.md | [Fixed](bugs/mute-undone-by-update.md) |
| Unmuting needs the store | host-rights.md | [Fixed](bugs/unmute-needs-store.md) |
| A first screen share gets no tile while the store has no quorum | independent-check.md | The recorded cause, removed slots, was a0b6490's own. The tile still waits for the commit, as documented, because [the roster shows only committed changes](bugs/unmute-needs-store.md). |
| A scripted client ends a store loss without media | eased-tests.md | Not reproduced in 2,000 schedules of `TestRandomStoreLossesLoseNoChange`. That model's network is kinder than a0b6490's. |

## Admission and failover

| Bug | Recorded in | State |
|---|---|---|
| A gateway at its limit of connections or files locks members out | admission-limits.md | [Fixed](bugs/full-gateway-drops-members.md) |
| Idle connections close the TCP and TLS media ports | admission-limits.md | [Fixed](bugs/idle-media-connections.md) |
| A surge outruns admission by egress | independent-check.md | [Fixed](bugs/surge-outruns-egress.md) |
| A lossy or firewalled node keeps its calls | gray-failures.md | [Fixed](bugs/media-fault.md), except for a rate limit that congestion control hides |
| A standby that cannot send counts as protection | gray-failures.md | [Fixed](bugs/standby-that-cannot-send.md) |
| Timeouts assume a local network | failure-detector.md | [Fixed](bugs/distant-zones.md) |
| Abandoned mesh handshakes sustain an overload | cascades.md | [Fixed](bugs/mesh-abandons-slow-handshake.md) for those of up to 5 s |
| A loaded node answers late, and takeovers spread | failure-detector.md | Open: `TestNodeThatInheritsMoreThanItsCPUCarriesIsNotTakenOver` |
| Two slow nodes may redial each other for ever | fault-search.md | Not reproduced in 72 runs of the real mesh, with loops that lag by 30 to 200 ms, after pauses and disconnections |
| A drain drops its calls if its only peer hangs | cpu-model.md | [Fixed](bugs/drain-takes-hang-for-exit.md) |
| A healthy room is taken just after a short partition | zone-partitions.md | Not reproduced in 60 seeds each of 0.7 and 1.8 s, with six nodes in three zones |
| An address change in the handshake delays media | rare-misses.md | [Fixed](bugs/address-change-during-handshake.md) |
| Two quick takeovers stop video | room-sections-review.md | [Fixed](bugs/transport-sequence-after-two-takeovers.md) |
| A client ignores a second standby's offer | watermarks.md | [Fixed](bugs/inherited-offer-ignored.md) |
| A camera's layers stay off after a takeover | watermarks.md | [Fixed](bugs/layers-off-after-takeover.md) |
| A subscription is lost with both gateways, or with the owner | watermarks.md | Not reproduced at 20 instants each: `TestSubscriptionInFlightSurvivesTheLossOfGatewaysOrOwner`. Both SDKs repeat it after every `joined`. |
| A rejoin comes late or never, or takes over 5 s | watermarks.md, rare-misses.md | [The main cause is fixed](bugs/rejoin-waits.md). [Some misses remain](../docs/internals.md#failover). |
| nginx avoids restarted gateways for 10 s | independent-check.md | Not in the product: only a0b6490's manual had that example. The manual now names the setting. |

## Media, clients and tools

| Bug | Recorded in | State |
|---|---|---|
| A long replay delivers a frame without its reference | fault-search.md | [Fixed](bugs/replay-wraps-base-index.md) |
| A tile goes back in time | fallback-layer.md | Fixed: [replays](bugs/picture-rewinds.md), [queued reports](bugs/queued-report-rewinds-tile.md), and most [takeovers](bugs/rewind-through-takeover.md). The case after an outage of over 5 s was not tried. |
| Delay spikes pause video on a fast link | delay-spikes.md | [Fixed](bugs/delay-spikes-pause-video.md) |
| Heavy random loss is taken for a policer | deadline-sending.md | [Open](bugs/heavy-loss-taken-for-policer.md) at 45%, and not seen at 30% |
| Every lasting uplink queue starts raw feedback | other-links.md | Open, by reading; it is part of the [stall on weak links](media-leads.md#shortfalls-that-remain) |
| A downlink outage silences its sender | delay-spikes.md | [Open](bugs/downlink-outage-silences-sender.md) |
| Windows reach 112% of an estimate under 170 kbps | scale.md | Not reproduced: 107% on 20 links of 110 to 190 kbps in `sim`. The congested network of that run was not modelled. |
| Layers oscillate on a steady link | deadline-sending.md | [Fixed](bugs/layers-oscillate.md) |
| A screen of dense text is interrupted | browser-display.md | [Fixed](bugs/still-screen-interrupted.md) |
| Noise fills the active speakers | fallback-layer.md | [Fixed](bugs/noise-fills-active-speakers.md) |
| A mute adds audio delay | browser-display.md | [Fixed](bugs/mute-adds-audio-delay.md) |
| The voice is early in a speaker's first turn | browser-display.md | Open; a known issue in the README |
| The audio buffer stays at 259 ms after a lossy period | browser-display.md | Not tried |
| A new owner accepts replayed SRTP | independent-check.md | [Fixed](bugs/srtp-replay-after-takeover.md), except for the last seconds |
| A tile shows another member | slot-changes.md | [Fixed](bugs/wrong-member-in-tile.md) |
| A tile is black at a change of slot, or in a new session | slot-changes.md | Fixed: [slot](bugs/tile-without-slot-is-empty.md), [session](bugs/black-tiles-in-new-session.md) |
| Firefox stops rendering on one overloaded core | slot-changes.md | Not tried |
| The connection's rating ignores the uplink | independent-check.md | Unchanged: the manual defines it by the downlink and the round trip |
| Typing turns on a device | meeting-page.md | [Fixed](bugs/typing-turns-on-device.md) |
| "Join again" needs the gateway that served the page | meeting-page.md | [Fixed](bugs/page-needs-its-gateway.md) |
| The status page misleads in an incident | status-page.md | [Fixed](bugs/status-page-misleads.md) |
| The checker blames an owner for a lost first packet | checker.md | [Fixed](bugs/checker-blames-lost-first-packet.md) |
| The simulator dials one round trip too fast | session-setup.md | [Fixed](bugs/simulator-dials-too-fast.md) |
