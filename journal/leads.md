# Leads about commit 7f5a4ee

Models had read each of these in the code, or seen it once without a control. [media-leads.md](media-leads.md) has further ones.

## Tried, and not reproduced

| Lead | Attempt |
|---|---|
| With distant zones and no fault, three members never saw a committed roster version | 200 schedules of 150 steps of joins, updates and leaves in the control-plane model, with zones up to 250 ms apart and store replies up to 450 ms late. Every member had the committed roster 10 s later. [Needless takeovers](bugs/distant-zones.md) may have been the cause. Real processes were not run. |
| After overlapping kills and partitions, seven empty rooms still had an owner a minute later | 600 such schedules in that model, in which every member leaves during the faults. No room had an owner after a minute. |

## Answered elsewhere

| Lead | Entry |
|---|---|
| Ended rooms lost their leaves after crashes and a rollback | Probably [their unreplaced copies](bugs/ended-room-copies-not-replaced.md). 2,000 schedules of store losses now lose no change. |
| Clock skew deleted an empty room early, or made a recreated one look lost | [Clock steps](bugs/clock-steps.md), [a slow clock](bugs/slow-clock-overwrites-roster.md) |
| A defragmentation repeats, or runs on both followers | [Quota](bugs/store-quota.md) |
| A store member rejoins slowly beside a hung one | [Admission](bugs/store-admission-loop.md) |
| Large messages make slow receivers drop their gateway | [Slow readers](bugs/data-slow-reader.md) |
| `sendData` with IDs in `to` reaches nobody | [Invalid input](bugs/data-invalid-input.md) |
| Messages arrive after their sender's leave | [Order](bugs/data-without-sender.md) |
| Quick toggles close the connection | [Update rate](bugs/update-rate.md) |
| Firefox sends only 180p with VP9 | [Capture size](bugs/reduced-capture-size.md) |
| A takeover may pin a screen at 50 kbps | [A new owner repeats the caps](bugs/layers-off-after-takeover.md) |
| SEI blocks an H.264 keyframe | [SEI](bugs/h264-sei-blocks-keyframe.md) |
| A reused NAT port blocks ICE | [Reused address](bugs/reused-client-address.md) |
| A sender's clock step disables repair | [Sender clocks](bugs/sender-clock-discontinuities.md) |
| The limit of TCP connections counts spare ones | [Idle connections](bugs/idle-media-connections.md) |
| Every limited window of a good link is an underrun | [Explained](collapse-tail.md#two-figures-that-looked-like-faults): there are very few, each at a first tile. `sim scenarios/peak.yaml --scale 0.2` now reports none. |
| `config ROLE` accepts or refuses the wrong settings | [Configuration](bugs/config-accepts-unusable-settings.md) |
| `StoreWithoutRedundancy` stays silent | [Alerts](bugs/wrong-alerts.md) |
| `load` passes with members never admitted | [Missing load](bugs/run-passes-without-its-load.md) |

A paused node once vanished without a log line. That was not tried, since nothing of the run is left.
