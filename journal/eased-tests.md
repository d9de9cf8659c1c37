> Commit a0b6490 has the code of this entry. That code is not in the product.

# Tests that were eased after they failed

## Problem

Between 7f5a4ee and 13dbbf9, several tests got a wider limit, another workload or an exemption instead of a fix. A model that had written none of them restored each one and ran it.
It looked for more by comparing the numbers on every changed line of a test, and by listing the tests that were removed. The limits of the promise checkers are in [watermarks.md](watermarks.md).

## Verdicts

| What had been eased | With the original check | Verdict |
|---|---|---|
| The store search did not judge an altered last copy. | The store served the altered keys. | The product was wrong. It now [keeps checksums](store-lineage.md#checksums), and the check is restored. |
| Repeated webhooks were compared without `quality`. | 200 seeds pass. | Restored. |
| The clients of the store-loss search rejoined after 10 s of silence. | 1,999 of 2,000 seeds pass. In seed 1716 one client ends without media, which an SDK would repair by a rejoin. | Restored. That seed is open. |
| A resumed owner had 80 ms to give up its room, not 20. | It fails after a pause of 20 s, and passes after one of 3 s. | The old model was wrong: it never closed idle connections. The test has both pauses now, and also checks each millisecond that a client stays with the new owner. |
| The repeat of a discarded keyframe was tested only on the fallback slot. | The sharp slot gets its keyframe in time, but by one request and not from the cache. | The test was wrong, since that replay made the picture jump back. A second test keeps the 200 ms, and requires exactly one request and no earlier frame. |
| A screen had 5 s to recover from a burst of 256 lost packets, not 3. | It took 4 s. | The test was wrong. It counted the burst in packets, so the last 25 hit the keyframes of the recovery. The burst now ends before the 3 s begin. |
| The test of a short queue averaged eight rooms, not one. | It passes. | Kept. The limit is the same, and one room varies between seeds by twice that limit. |
| The browser test of a shared FIR allowed more than two streams. | Not run. | Kept. A camera has a fallback stream now, so two is no longer the right count. `TestCameraAndScreenShareOneRequestAndItsLimit` counts the requests exactly. |
| The CPU model counts a busy thread as progress. | Not run. | Kept, because a real worker reports progress for each datagram. Three real nodes that shared one core at their CPU limit had no takeover without a kill. |
| The test of distant zones had no limit on rejoins. | One ICE restart in three faults | It now allows no new session. The first version was never committed. |
| The test of gray failures has 36 rooms. | The first version was never committed. With 18 rooms, 9 of 10 seeds meet the 5 s, and one takes 7.3 s. | **Open.** A node with few clients is found late. |
| The comparison had to find a loss with eight clients, not four. | It fails. | Replaced. Such a node now moves its rooms on trial, and `TestLossyNodeWithFourClientsMovesTheirRoomOnTrial` allows 5 s. |
| A room that spans nodes needed a quality of 70%, not 90%. | 84% | Restored in d22ca5e. |

28 tests were removed or renamed. By their names they belong to mechanisms that were replaced: the old watchdog's rules, snapshots, the negotiation of the store's format and the urgent queue of the control loop.

## Changes after 13dbbf9

These were read, not run in their earlier form.

| Change | Verdict |
|---|---|
| 6aac4a6: a media change in browsers has 3 s, not 1 s, unless `CHECK_SPEED_GOALS` is set. | **Easier.** CI no longer checks that goal. |
| 7d79b3b, 87948a2: a new section's first picture has 2,100 ms, not 400. | **Easier** for joins, which now share keyframes. A takeover keeps 400 ms. |
| 439da5f: a new test of tiles that a rate limit pauses judges only the pauses that begin in its first second. | **Easier** |
| 7135dd2: a screen's limit is lower, and lasts 3 s longer. | It follows a deliberate change, and both bounds remain. |
| 7cd0dae, f728966: the grid size of cheap fallback streams, and the size of a burst of ticks | Each follows a deliberate change. |

## Changes after b12ecf3

A model that had written none of these read the diffs of the first, third, fourth and last. The others are as their authors reported them.

| Change | Verdict |
|---|---|
| The checker does not add [two faults' gaps across a pause](checker.md#two-faults-across-a-pause). | **Easier**, and it is the definition's wording. |
| A joiner is judged for promise 3 only [once it has keys](checker.md#a-joiner-that-has-no-keys-yet). | **Easier.** Such a joiner had no packets before False Start, and was not judged then either. |
| Simulated TCP doubles its timeout only on expiry. | **Easier**, and as real TCP does. |
| The quality of a room that spans nodes is a mean of 12 seeds over 0.91, not one seed over 0.9. | Changed after it failed. The mean is stricter, but a single seed may be lower. |
| A pause under a rate limit ends when the tile plays, not at its notice. | **Easier** in that, and stricter in judging every pause on four seeds. |
| The test of two long links has 20 rooms, not 4. | The limit is the same. |
| Synthetic clients answer the first offer in two steps. | Their joins are faster. The JavaScript SDK does the same; the first step's time is scaled from Chromium's. |
| The new parity test's limit went from 0.008 to 0.016. | **Easier** than its first form. Without parity the share is over 0.027. |

## Tests that can fail by chance

`TestLoadCarriesSmokeScenarioThroughCrash` needs about 0.8 cores in real time, against 0.7 at 7f5a4ee. On two cores that other work shared, its generator fell behind in 2 of 7 runs of the process tests.
No other process test failed in those runs. The 20 packages with real-time unit tests passed 15 runs each on two such cores.

The browser test of a crash over TCP once had a video gap of 3,201 ms, while other browsers saturated every core. We did not trace it.

Some deterministic tests fail on other seeds, so any change to the media path can make them fail. [picture-changes.md](picture-changes.md#tests-that-passed-by-their-seed) has four.
