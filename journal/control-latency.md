# The slowest joins, mutes and callbacks

At fc938644, `bench/control` missed two goals on a quiet 32-core machine. All other figures here are from 8 cores of a
machine with a load average of 50 to 120, so only large differences count.

## Joins took 1.15 s at p99

An open file limit of 20,000 lowers a gateway's limit to 7,500 connections. The Go SDK took the URLs in the list's order,
so one gateway inherited every client of the crashed one: 2 × 27,200 / 6 = 9,067. It refused further joins with
`retryAfterMs: 1000`, and the clients waited for that before they tried the next gateway, which had capacity.

It reproduces at a fifth of the scale only with a fifth of the limit:
`ulimit -n 3824; go run ./bench/control -joins 4000 -messages 200 -gateways 6 -nodes 3 -shards 3 -down 1s`.

| One run each | Join p99, ms | Maximum |
|---|---|---|
| Before | 1,154 | 1,182 |
| Only a random order of the remaining URLs | 126 | 289 |
| Only `retryAfterMs: 10` for a join's first three attempts (what released SDKs get) | 204 | 272 |
| Both | 104 | 241 |

While every gateway is full, the short delay costs each refused join three more connections, and a commit for each.
The JavaScript SDK keeps its order, because it is documented and an application may sort its list by distance.

Wrong guess: an overflow of the listen queue, with TCP's retransmission after 1 s. The kernel counted none.

## Mutes took up to 166 ms with a node down

The likely cause is not the node. That phase contains the store's 120th second, when the scrub and etcd's compaction both
run: each has a period of 30 s from the start. Both go through all keys, and by then chat has stored over 100,000.
The scrub read 10,000 keys under the index's read lock, while the compaction takes the write lock once for each key.

One member on two cores, with 170,000 keys and 1,200 transactions a second, in a test that was not kept:

| Commit latency over 5 s | p99, ms | Maximum |
|---|---|---|
| Idle | 5 to 16 | 8 to 37 |
| Earlier scrub alone | 20, 31 | 39, 48 |
| Paced scrub alone (500 keys, a pause of 4 ms, no map of the keys) | 18, 11 | 31, 30 |
| Compaction alone | 20 to 35 | 33 to 58 |
| Compaction and earlier scrub | 77, 208, 151 | 117, 234, 170 |
| Compaction and paced scrub | 27, 43, 30 | 41, 58, 44 |

Failed: compaction batches of 250 keys in place of 1,000 (maximum 29 to 61 ms). The delay is in the first half second,
which fits etcd's compaction of its index, and that has no setting.

The whole benchmark with 1,200 messages a second could not confirm the gain on these cores: chat took 40 to 220 ms in
every second, and mutes with a node down 179 ms at p99. It needs a quiet machine.

## The longest callback of a takeover

`go test ./internal/sfu/control -run '^$' -bench 'RecoveryOfALargeRoom|DataCallbacks' -benchtime 1x`, four alternating runs:

| 5,000 members | Before, ms | After |
|---|---|---|
| Takeover with a full message log | 49 to 57 | 19 to 26 |
| Takeover without messages | 19 to 29 | 21 to 28 |
| Recovery from the store | 17 to 32 | 20 to 27 |

The log is now decoded 64 KiB, or one entry, at a time. Computing webhook IDs only when they are posted removed about a
fifth of the claim's profile, but the gain is below the noise. The rest is `Room.LoadRoster`, which still visits every
member in one callback. Other runs gave 10 to 38 ms, so the bound of 20 ms is not shown.

## The full benchmark

Three runs each on an otherwise idle 32-core machine, p99 in milliseconds. The wait is that of its vCPUs for the host's, in seconds.

| Commit | Join | Mute with a node down | Removal with a node down | Wait |
|---|---|---|---|---|
| fc938644, before | 1,169; 1,149; 1,151 | 59; 166; 83 | 66; 133; 108 | 115; 19; 3 |
| a290d19c, after | 104; 89; 97 | 488; 125; 52 | 485; 158; 52 | 1,212; 787; 20 |

The host disturbed the first two later runs, so they do not show whether pacing the scrub suffices.

## A mute took 730 ms just after a node's crash

That is `claimWindow` and a commit. A crash makes all of the node's rooms commit at once. One reply over 100 ms counted
as the sign of a partition that had just healed, so each drop of the dead standby waited 700 ms, and a mute for that drop.
In virtual time, a late reply and a kill reproduce it at 710 ms.

A restriction now ends a window whose only cause is a late reply. The cost is a rejoin if that standby has indeed taken
over, behind a firewall that rejects connections, and no transaction has failed. A silent standby keeps its window.
Skipping the window only in rooms without media would have fixed the benchmark, and no call.

`bench/control` now also makes requests in the 10 s after the kill. At 512f27a9, p99 in milliseconds:

| Wait of the vCPUs, s | Healthy: mute, removal | After the kill | A minute later |
|---|---|---|---|
| 471 | 159, 174 | 236, 211 | 82, 73 |
| 110 | 37, 37 | 67, 88 | 45, 48 |
| 35 | 30, 27 | 84, 78 | 36, 48 |

Nothing was changed for the last column. With a node down, a mute takes under 30 ms in virtual time, and the slow seconds
of the first run are slow for chat too. So the earlier 158 and 488 ms were most likely the host's.
