# The known bugs of commit 0ebace08

Independent testers (models) found these in unchanged processes. K1 to K65 come from the documents, the journal and the tests of that commit. Each fixed bug has an entry in [bugs/](bugs). The [README](../README.md#known-issues) and [known issues](../docs/known-issues.md) describe the open ones.

"Fixed" means that a regression test exists, and that the tester's script, if there was one, passes.

## By kind

| Kind | Fixed | Open |
|---|---|---|
| Tokens | Return tokens that revive others; invitations of removed hosts (K6) and of second holders; revocations across an end, a restore or a new store (K21); admissions without expiry; removed keys | One host's secrets open the cluster (K10): [argued](limits-of-trust.md), not tried |
| A meeting's end | Rosters, locks and promotions that pass to the next meeting; `end` of an empty room | |
| Mutes | `mute-all` that misses a member, mutes later speakers or stays pending; `block-all` | A modified client's false acknowledgement (K19): two attempts failed |
| False replies | Refused commands that take effect; answers before enforcement; the SDKs' false results; `no-recorder` (K7); delayed requests with a key (K14); repetitions after a refusal | A join that is repeated after a million later ones have displaced it from the archive |
| Privacy | Waiting guests' names (K9); users' texts on disk and in compressed traffic (K22); SRTP replays (K20) | Replays by an attacker who also drops packets |
| Limits and text | The rate of commands; refusals below a limit; control characters | |
| Messages and rosters | Confirmed messages lost with their nodes (K1); losses without a gap (K2); wrong rosters; repeated deliveries; needless resets (K18); missing echoes | An outdated last disk (K3) and an unwitnessed rollback (K16), if they are snapshots of a volume. [Copied directories](copied-directories.md) are noticed. A message's second index (K17), which the SDKs hide. |
| Webhooks | Retries that end after 5 minutes (K4) | |
| Recordings | Recordings that end with their recorder; missing media without a gap; early sound; media from outside (K8); `compose`; false gaps and clicks | An idle screen of a Go application that ignores keyframe requests |
| Call records | False causes; halved loss; the time before a takeover | Stalls that read 15% too low on distant, lossy links (K23) |
| Feedback loops | Healthy nodes that give up their rooms (K24); replaced and dropped standbys (K27, K28, K47); the default admission limit (K29); refusals beside a paused node (K46). With 400 nodes, [the second run](full-size-run.md#the-second-run) survived the loss of a region, after which the first had collapsed. | Hanging joins in a partition (K31), not seen again; slow claims after a region's loss; takeovers in turn under a backlog of messages on very slow nodes |
| Unbounded work | Logs kept for a revocation; polling; refused transactions; the list of rooms | |
| Connections | Stale DTLS flights (K33); one gateway that inherits all clients (K30); sessions lost to a client's own outage (K35); the checker's delayed packets (K41) | |
| Sections | A move to a node without the relay; quiet long packets; a broken path between sections; the relay's egress and congestion (K32) | A join in the first second of a broken path has media only after up to 6 s. |
| Procedures | `retire --zone`; drained regions and nodes; an orderly stop; a node that was lost before a power loss; moving every store member; an alert for undated tokens; readiness without a store; a store of three beside a member that stays absent | A node that was running at a power loss (K25); a store whose majority has stopped (K26) |
| Media | Disabled tracks; blocked autoplay; constraints; `keepNames`; [one cause](bugs/sharp-stream-rests-after-takeover.md) of K37; idle screens (K48); needless ICE restarts; a tile's other source (K12); most of K43; parts of K34, K36, K39, K44 and K49 | The rest of promises 3 and 4 (K34, K36 to K40, K42 to K45, K49), and the keyframe limit across a takeover (K48) |
| Departed members | K11, in Firefox and beside a silent region | K11, if a room's clients vanish as its owner fails |
| Pages and the example | Nearly all | Those under [Features](../docs/known-issues.md#features) |
| Tests | The flaky recovery test (K51); the test that passed by its seed (K55); [the easings](undone-easings.md) K52 to K54, K57 and K59, and the marker (K64) | K63 is [traced](bugs/sharp-stream-behind-fallback-is-never-shown.md). K56, K58 and K60 to K62 have [strict tests](replaced-tests-easings.md), several of them as expected failures. |

K5, K13 and K15 cannot be fixed, short of refusing earlier SDKs. K65 was no bug. The list that K50 found incomplete is rewritten.

## Found since

| Tested | Finds | State |
|---|---|---|
| Commit 0ebace08: the core, the clients and connectors, the operators' tools | 17 | Fixed, except a join that is repeated after its room's log has expired |
| The fixes of tokens, meetings and commands | 12 | 10 fixed. Two are stated limits: a `send-data` key in a room that was empty, and invited guests with the previous SDK. |
| The fixes of messages and recordings | 5 | Fixed |
| The fixes of feedback loops and SDKs | 3, all regressions | Fixed |
| The fixes of those finds | 1, a regression | Fixed, and not tested by another |
| The run at full size | 4: the collapse of the gateways, moves and takeovers that strand clients, and rooms that were claimed from their standby | Fixed |
| The fixes of repetitions, replays and moves | 5 regressions, and one lost message | Fixed and not tested by another, except one stated limit |
| The faster joins and takeovers, rejoins and idle screens | 1 regression | Fixed |
| The gateway's listener, and the fixes of those regressions | 4, of which 3 are regressions | Fixed |
| The changed tests and checkers | 1 | Fixed |
| Commit 610f9f27: the core, the clients and connectors, the operators' tools | 19 | 18 fixed. A reload after a token key's removal is a stated limit. |
| The fixes of the store, requests and meetings | 3, of which 2 are regressions. One lost a confirmed removal. | Fixed |
| The fixes of the relay, admission and recordings | 4, of which 3 are regressions | Fixed. A surge of small rooms with video still waits for a measurement. |
| The later fixes of the store and the page | 4, of which 3 are regressions | 2 fixed, 1 undone, and 1 a corrected procedure |
| The last fixes of the relay, senders, rejoins and recordings | 1 | Fixed, except for rooms that open on a full queue |
| Commit 1d69fbce: the core, the clients and connectors, the operators' tools | 15. One crashed each next owner of a room. | 13 fixed, and 2 corrected documents |
| The second run at full size | 2 | The far standbys' spread is fixed. The slow claims are improved only in the model. |
| The fixes of the store's restoration, the relay and call records | 4, of which 2 are regressions | Fixed. A paused standby can still miss a restoration. |
| The later fixes, and the changed tests | 2, and one deleted test | One is fixed, and the test is restored. A slow election can still split a call between only two regions. |
| The last fixes | 4 in recordings, of which 1 is a regression | Partly fixed. Rare false gaps remain, and so do two unlisted losses of a Go speaker that omits its silence. |
| The final check | 1 | Open: [a slow learner](bugs/learner-is-slow-on-a-saturated-host.md) |
| [A long search](last-findings-of-the-long-search.md) | 2 wrong answers, 1 crash, 1 suspected loss, and many misses of promises 3 and 4 | The wrong answers and the crash are fixed. |

## Leads

Each was seen once, or only read.

- A gateway of 0ebace08 that the store has excluded stays ready.
- A fault of only the inbound MTU moved no room.
- Seed 1339 of `search --requests --extended` misses promise 3, and passes at 0ebace08. Not traced. With all options, 55 of 2,000 schedules missed it at 0ebace08 and 46 after the first fixes of the feedback loops. After the last, 47 of 1,573 did, against 44.
- At full size, 13 tiles went back in time between the fallback stream and a sharp one, on two generators that were short of CPU. [A sender's stall](bugs/sender-stall-misorders-streams.md) caused such rewinds, and is probably the cause.
- With 660 participants on three nodes that shared two cores, a kill gave 112 and 6 misses of promise 3. Not traced.
- One run of a region's loss had 37 rejoins without a fault. Two seeds of the presenters had video gaps of 2.9 and 3.8 s on links of 350 kbps.
- A member stayed listed 25 s after a wipe of the store, which is probably the documented 30 s.
- The script of a node that cannot reach a new store fails in about half of its runs. Its client signs its token before the loss is noticed, gets `token-expired`, and signs no other.
- `TestFaultsDoNotSpreadAmongNodesWithLimitedCPU` fails on 1 of 57 other seeds, by its scripted clients' rejoins.
- The miss of seed 977101042 with `--extended` is not traced.
- A Firefox reload after its first gateway had died left the member listed.
- After one of 74 restorations, `GET members` answered 503 and the cluster was not ready for 60 s. The logs were not kept. Its timeouts have changed since.
- A node that was cut off before outdated copies of the store were taken may confirm them. One copied, one empty and one original disk may count as a copy.
- A region's loss just after a partition of 0.7 s cost 1.4 s of audio, against 0.86 s before the backoff for such partitions.
- The recorder listed `no-media` over frames that its file has, on busy cores. A sender's clock can undo only its latest correction.
- An H.264 track of 2×2 or 33×17 pixels causes `negotiation-failed`, and then recovers. A Go `CaptureTime` in the future causes extra keyframes.
- On two busy cores, a still screen changed between its layers twice, in 2 of 8 runs of its script.
- With five store members, a write needs only two disks while two members rejoin. Its loss starts a generation.
- The server API's restriction of an absent identity was lost in 5 of 30 cases when the store and a node died just after its 404, and in none of 60 after 0.7 s or more.
- A demotion of an absent identity can admit it with no rights. A slow link with hung gateways took 22 s to join.
- The search's checker ignores reads of the server API from before a room's destruction.
