# A listener got no rejoin when the previous owner stopped forwarding

**Found by** the extended fault search, seed 111000199: audio was missing for 1.15 s, with no rejoin. It was a regression of [the fix for repeated rejoins](missing-sender-repeats-rejoins.md#the-remaining-repetitions).

**Cause.** That fix assumed that every further failure starts a term while the owner's proofs are current. Here the previous owner was cut off only from its peers, and still forwarded a speaker to a listener.
The listener's rejoin reached the new owner at 4.4 s, before any of its packets. The previous owner yielded at 4.6 s, which starts no term, and the speaker was heard again only at 5.96 s.

**Fix.** A missing sender again voids the rejoin of a continued session that has sent no packet to this owner.

| 500 variants of that schedule, with other seeds and fault times | Misses of promise 3 |
|---|---|
| Before | 35 |
| The earlier fix undone | 1 |
| This fix | 1, the same |

**Cost.** Such a listener can rejoin once more while the sender is missing.

**Open.** In the remaining variant the second rejoin comes 0.11 s late. It is saved as `open/second-rejoin-late-on-lossy-link.yaml`.

**Test.** `audio-late-after-two-isolations.yaml` in `internal/testbed/search/testdata/`.

## Other findings of that search

All three also fail with the earlier fix's rule undone.

| Seed | Class |
|---|---|
| 500677, 501378 | Known: every node of the room ends, the store loses its majority, and its restarted members wait for the absent one. |
| Extended 111000581 | [Since fixed](drain-to-peer-without-clients.md): a drain hands the room to its only peer, which reaches no client. The drained node runs for 3.8 s more, and has the room back 2 s after its exit. Commit 7f5a4ee has a video gap of 8.5 s in that schedule too. |
