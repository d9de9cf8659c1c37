# The relay's replay rewound tiles after takeovers of both sections

**Found by** a developer (a model), in 2 of 840 simulations with one fault each. Both were partitions between regions that lasted 700 ms.

**How it showed.** Tiles went back in capture time by 67 and 200 ms.

**Cause.** A new owner replays its first second to each subscriber that knew the previous owner, since that subscriber may have missed the keyframes. Here the subscriber's section had just moved too,
and its new owner had first subscribed to the sender's previous one. Its own predecessor had already forwarded those pictures.

**Fix.** In its first second, which is the length of that history, an owner asks for no replay. It requests a keyframe instead.

**Cost.** In 60 runs of such a partition, the mean of each run's longest video gap rose from 1,115 to 1,155 ms.

The second takeover came just as the partition ended, [from an owner that was healthy](healed-partition-takes-sections.md).

**Test.** `TestTakeoversOfBothSectionsRewindNoTile`.
