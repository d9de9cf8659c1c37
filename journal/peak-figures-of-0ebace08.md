# The figures of the peak that were published with 0ebace08

"This release" is 0ebace08 here, and the previous one 59a92dc7.

    steadycall load scenarios/peak.yaml --duration 240s --seed 7421

There are 998 synthetic participants, a third of them on weak links, and a node crashes each minute. This release (at 59359229) and the previous one ran alternately, with no refusal or violation. The tag `baseline` ran alternately with the previous release on another, busier host. Its three runs are **invalid**, because its generator fell behind, and two missed promise 3. A figure with * is from the first of them alone.

![Video stall at the peak: the worst 1% falls from about 7.5% in the previous release to about 1.7%, against a goal of 1%](stall.svg)

| Figure | This release | Previous release | `baseline` | Goal |
|---|---|---|---|---|
| Video stall, worst 1% | 1.7 to 1.8% | 7.3 to 7.7% | 14.1%* | 1%: **missed** |
| The same, counting only shown frames | 2.0 to 2.2% | | | 1.5%: **missed** |
| Video stall, mean / weak links / good links | 0.26 / 0.68 / 0.07% | 1.7 / 3.9 / 0.6% | 4.6 / 7.6 / 3.2%* | |
| Paused tile time | 2.2% | 10.4% | | |
| Audio loss, worst 1% | 1.35 to 1.42% | 1.6 to 1.8% | 4.2%* | 1%: **missed** |
| Quality on weak links, mean / p5 | 56 / 36 to 39% | 64 / 51% | 57 / 47%* | 60 / 45%: **missed** |
| Quality on good links | 94% | 94% | 78%* | 93% |
| Time at 90p on weak links, all tiles / the speaker's | 47 / 10% | None | None | 30 / 6%: **missed** |
| Changes between sharp, 90p and paused, for a tile-minute on weak links | 11 | | | 6: **missed** |
| Time with under 90% of a limiting estimate used, on weak links | 4.4% | 4.5% | 18%* | 5% |
| Median error of the estimate on weak links | 8.9% | 9.2% | 12%* | 20% |
| Failover gap at p99, audio | 340 to 504 ms | 399 to 472 ms | 531 to 1,287 ms | 400 ms: **missed** in one run |
| Failover gap at p99, video | 584 to 662 ms | 1,013 to 2,289 ms | 1,647 to 3,304 ms | 600 ms: **missed** in two |
| Rejoins, of about 1,000 receivers that were moved | 0 to 2 | 8 to 17 | 0 | |
| Participants a core | 289 to 296 | 318 to 335 | 199 to 232 | 480: **missed** |
| Memory for each participant | 1.2 MB | 0.96 MB | 1.0 to 1.2 MB | 1 MB: **missed** |

Each version ran its own generator. This release's video gap ends when a picture is shown, and the others' already at a decodable frame.
