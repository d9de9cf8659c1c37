# The known bugs of commit 0ebace08

Independent testers (models) found these in unchanged processes. K1 to K65 come from the documents, the journal and the tests of that commit. Each fixed bug has an entry in [bugs/](bugs). The [README](../README.md#known-issues) and [known issues](../docs/known-issues.md) describe the open ones.

"Fixed" means that a regression test exists, and that the tester's script, if there was one, passes.

## By kind

| Kind | Fixed | Open |
|---|---|---|
| Tokens | Return tokens that revive others; invitations of removed hosts (K6) and of second holders; revocations across an end, a restore or a new store (K21); admissions without expiry; removed keys | One host's secrets open the cluster (K10): [argued](limits-of-trust.md), not tried |
| A meeting's end | Rosters, locks and promotions that pass to the next meeting; `end` of an empty room | |
| Mutes | `mute-all` that misses a member, mutes later speakers or stays pending; `block-all` | A modified client's false acknowledgement (K19): argued, not tried |
| False replies | Refused commands that take effect; answers before enforcement; the SDKs' false results; `no-recorder` (K7); delayed requests with a key (K14); repetitions after a refusal | A join that is repeated after its room was deleted |
| Privacy | Waiting guests' names (K9); message texts on disk and in compressed traffic (K22); SRTP replays (K20) | Names in compressed traffic (K22); replays by an attacker who also drops packets |
| Limits and text | The rate of commands; refusals below a limit; control characters | |
| Messages and rosters | Confirmed messages lost with their nodes (K1); losses without a gap (K2); wrong rosters; repeated deliveries; needless resets (K18); missing echoes | An outdated last disk (K3): [the attempt](tombstones.md) failed. An unwitnessed rollback (K16): argued, not tried. A message's second index (K17), which the SDKs hide. |
| Webhooks | Retries that end after 5 minutes (K4) | |
| Recordings | Recordings that end with their recorder; missing media without a gap; early sound; media from outside (K8); `compose`; false gaps and clicks | An idle screen of a Go application that ignores keyframe requests |
| Call records | False causes; halved loss | Understated stalls and the time before a takeover (K23): [the attempt](call-record-accuracy.md) failed |
| Feedback loops | Healthy nodes that give up their rooms (K24); replaced and dropped standbys (K27, K28, K47); refusals beside a paused node (K46). With 400 nodes, no fault spread before the loss of a region. The two causes of [the collapse after it](full-size-run.md) are fixed, and have not run at that size. | The default admission limit (K29); hanging joins in a partition (K31) |
| Unbounded work | Logs kept for a revocation; polling; refused transactions; the list of rooms | |
| Connections | Stale DTLS flights (K33); one gateway that inherits all clients (K30); sessions lost to a client's own outage (K35); the checker's delayed packets (K41) | |
| Sections | A move to a node without the relay; quiet long packets | A broken path between sections; the relay's egress (K32) |
| Procedures | `retire --zone`; drained regions and nodes; a node that was lost over a minute before a power loss; an alert for undated tokens; readiness without a store | Joins that wait after an orderly stop, or for a node that was just lost (K25); a store that waits for an absent member (K26); moving every store member |
| Media | Disabled tracks; blocked autoplay; constraints; `keepNames`; [one cause](bugs/sharp-stream-rests-after-takeover.md) of K37; idle screens (K48); needless ICE restarts; one cause of K36; part of K39 | A tile's other source (K12); promises 3 and 4 (K34, K36 to K40, K42 to K45, K49) |
| Departed members | K11, in a room with a connected member | K11, in other rooms and in further sections |
| Pages and the example | Nearly all | Those under [Features](../docs/known-issues.md#features) |
| Tests | The flaky recovery test (K51); the test that passed by its seed (K55) | K63 is [traced](bugs/sharp-stream-behind-fallback-is-never-shown.md). The eased tests and checkers (K52 to K54, K56 to K62) and the marker that cannot fail (K64) are unchanged. |

K5, K13 and K15 cannot be fixed, short of refusing earlier SDKs. K65 was no bug. The list that K50 found incomplete is rewritten.

## Found since

| Tested | Finds | State |
|---|---|---|
| Commit 0ebace08: the core, the clients and connectors, the operators' tools | 17 | Fixed, except a join that is repeated after its room's log has expired |
| The fixes of tokens, meetings and commands | 12 | 10 fixed. Two are stated limits: a `send-data` key in a room that was empty, and invited guests with the previous SDK. |
| The fixes of messages and recordings | 5 | Fixed |
| The fixes of feedback loops and SDKs | 3, all regressions | Fixed |
| The fixes of those finds | 1, a regression | Fixed, and not tested by another |
| The run at full size | 4: the collapse of the gateways, moves and takeovers that strand clients, and rooms that were claimed from their standby | Fixed, and not run again at that size |
| The fixes of repetitions, replays and moves | 5 regressions, and one lost message | Fixed and not tested by another, except one stated limit |
| The faster joins and takeovers, rejoins and idle screens | 1 regression | Open: a page that closes as its first connection opens |
| The gateway's listener, and the fixes of those regressions | 4, of which 3 are regressions | Open: a starved first join, a stranded client at SIGTERM, a false error of `EndRoom`, and a longer retention |
| The changed tests and checkers | 1 | Fixed, except after three faults within 30 s |

## Leads

Each was seen once, or only read.

- A recorder with a hung disk is untested.
- After a restore, a guest of the black-box workload waited 100 s for its admission. Its host probably could not resume.
- A gateway of 0ebace08 that the store has excluded stays ready.
- A failed path probe excludes a healthy node for 2 minutes. Exhausted reserved epochs block a standby's repair.
- A fault of only the inbound MTU moved no room.
- The copy of a roster to a future standby is not paged, and traffic from a node to a gateway has no window.
- Seed 1339 of `search --requests --extended` misses promise 3, and passes at 0ebace08. Not traced. With all options, 55 of 2,000 schedules missed it at 0ebace08 and 46 after the first fixes of the feedback loops. After the last, 47 of 1,573 did, against 44.
- One such search had 9 missing echoes or receipts, against 3, and two needless gaps. Those two seeds pass since.
- The [refusal of replays](bugs/srtp-replay-after-takeover.md) adds 140 to 320 ms to the video gap after a kill, at p99. Requesting keyframes only after the nomination's acknowledgement may win that back.
- At full size, 13 tiles went back in time between the fallback stream and a sharp one, on two generators that were short of CPU. One cause of such a rewind is fixed since.
- One run of a region's loss had 37 rejoins without a fault. Two seeds of the presenters had video gaps of 2.9 and 3.8 s on links of 350 kbps.
- `search --requests` fails to converge in about one schedule of 200, as before. Seeds 4200020 and 4200300 with `--extended`, and 4200270, fail only since the faster join.
- A cancelled join that was repeated after 11 minutes added a member. A member stayed listed 25 s after a wipe of the store.
- A gateway whose `accept` fails for lack of files does not report saturation.
- The script of a node that cannot reach a new store fails in about half of its runs. Its client signs its token before the loss is noticed, gets `token-expired`, and signs no other.
- Nine marked tests now pass, for unknown reasons. `TestFaultsDoNotSpreadAmongNodesWithLimitedCPU` failed on one of ten other seeds.
