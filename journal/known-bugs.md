# The known bugs of commit 0ebace08

Independent testers (models) found these in unchanged processes. K1 to K65 come from the documents, the journal and the tests of that commit. Each fixed bug has an entry in [bugs/](bugs). The [README](../README.md#known-issues) and [known issues](../docs/known-issues.md) describe the open ones.

"Fixed" means that a regression test exists, and that the tester's script, if there was one, passes.

## By kind

| Kind | Fixed | Open |
|---|---|---|
| Tokens | Return tokens that revive others; invitations of removed hosts (K6) and of second holders; revocations across an end, a restore or a new store (K21); admissions without expiry; removed keys | One host's secrets open the cluster (K10): [argued](limits-of-trust.md), not tried |
| A meeting's end | Rosters, locks and promotions that pass to the next meeting; `end` of an empty room | |
| Mutes | `mute-all` that misses a member, mutes later speakers or stays pending; `block-all` | A modified client's false acknowledgement (K19): two attempts failed |
| False replies | Refused commands that take effect; answers before enforcement; the SDKs' false results; `no-recorder` (K7); delayed requests with a key (K14); repetitions after a refusal | A join that is repeated after its room was deleted and has changed its owner |
| Privacy | Waiting guests' names (K9); users' texts on disk and in compressed traffic (K22); SRTP replays (K20) | Replays by an attacker who also drops packets |
| Limits and text | The rate of commands; refusals below a limit; control characters | |
| Messages and rosters | Confirmed messages lost with their nodes (K1); losses without a gap (K2); wrong rosters; repeated deliveries; needless resets (K18); missing echoes | An outdated last disk (K3) and an unwitnessed rollback (K16), if they are snapshots of a volume. [Copied directories](copied-directories.md) are noticed. A message's second index (K17), which the SDKs hide. |
| Webhooks | Retries that end after 5 minutes (K4) | |
| Recordings | Recordings that end with their recorder; missing media without a gap; early sound; media from outside (K8); `compose`; false gaps and clicks | An idle screen of a Go application that ignores keyframe requests |
| Call records | False causes; halved loss; the time before a takeover | Stalls that read 25% too low on distant, lossy links (K23) |
| Feedback loops | Healthy nodes that give up their rooms (K24); replaced and dropped standbys (K27, K28, K47); the default admission limit (K29); refusals beside a paused node (K46). With 400 nodes, no fault spread before the loss of a region. The two causes of [the collapse after it](full-size-run.md) are fixed, and have not run at that size. | Hanging joins in a partition (K31), not seen again; slow claims after a region's loss |
| Unbounded work | Logs kept for a revocation; polling; refused transactions; the list of rooms | |
| Connections | Stale DTLS flights (K33); one gateway that inherits all clients (K30); sessions lost to a client's own outage (K35); the checker's delayed packets (K41) | |
| Sections | A move to a node without the relay; quiet long packets; a broken path between sections; the relay's egress and congestion (K32) | A join in the first second of a broken path has media only after up to 6 s. |
| Procedures | `retire --zone`; drained regions and nodes; an orderly stop; a node that was lost before a power loss; moving every store member; an alert for undated tokens; readiness without a store; a store of three beside a member that stays absent | A node that was running at a power loss (K25); a store whose majority has stopped (K26) |
| Media | Disabled tracks; blocked autoplay; constraints; `keepNames`; [one cause](bugs/sharp-stream-rests-after-takeover.md) of K37; idle screens (K48); needless ICE restarts; a tile's other source (K12); most of K43; parts of K34, K36, K39, K44 and K49 | The rest of promises 3 and 4 (K34, K36 to K40, K42 to K45, K49), and the keyframe limit across a takeover (K48) |
| Departed members | K11, in Firefox and beside a silent region | K11, if a room's clients vanish as its owner fails |
| Pages and the example | Nearly all | Those under [Features](../docs/known-issues.md#features) |
| Tests | The flaky recovery test (K51); the test that passed by its seed (K55); [the easings](undone-easings.md) K52 to K54, K57 and K59, and the marker (K64) | K63 is [traced](bugs/sharp-stream-behind-fallback-is-never-shown.md). K56, K58 and K60 to K62 are unchanged. |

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
| The faster joins and takeovers, rejoins and idle screens | 1 regression | Fixed |
| The gateway's listener, and the fixes of those regressions | 4, of which 3 are regressions | Fixed |
| The changed tests and checkers | 1 | Fixed |
| Commit 610f9f27: the core, the clients and connectors, the operators' tools | 19 | 18 fixed. A reload after a token key's removal is a stated limit. |
| The fixes of the store, requests and meetings | 3, of which 2 are regressions. One lost a confirmed removal. | Fixed |
| The fixes of the relay, admission and recordings | 4, of which 3 are regressions | Fixed, except that an idle node refuses a surge of small rooms |
| The later fixes of the store and the page | 4, of which 3 are regressions | 2 fixed, 1 undone, and 1 a corrected procedure |
| The last fixes of the relay, senders, rejoins and recordings | 1 | Open: rooms that share a congested link between regions |

## Leads

Each was seen once, or only read.

- After a restore, a guest of the black-box workload waited 100 s for its admission. Its host probably could not resume.
- A gateway of 0ebace08 that the store has excluded stays ready.
- A failed path probe excludes a healthy node for 2 minutes. Exhausted reserved epochs block a standby's repair.
- A fault of only the inbound MTU moved no room.
- The copy of a roster to a future standby is not paged, and traffic from a node to a gateway has no window.
- Seed 1339 of `search --requests --extended` misses promise 3, and passes at 0ebace08. Not traced. With all options, 55 of 2,000 schedules missed it at 0ebace08 and 46 after the first fixes of the feedback loops. After the last, 47 of 1,573 did, against 44.
- One such search had 9 missing echoes or receipts, against 3, and two needless gaps. Those two seeds pass since.
- At full size, 13 tiles went back in time between the fallback stream and a sharp one, on two generators that were short of CPU. [A sender's stall](bugs/sender-stall-misorders-streams.md) caused such rewinds, and is probably the cause.
- With 660 participants on three nodes that shared two cores, a kill gave 112 and 6 misses of promise 3. Not traced.
- One run of a region's loss had 37 rejoins without a fault. Two seeds of the presenters had video gaps of 2.9 and 3.8 s on links of 350 kbps.
- A cancelled join that was repeated after 11 minutes added a member. A member stayed listed 25 s after a wipe of the store.
- The script of a node that cannot reach a new store fails in about half of its runs. Its client signs its token before the loss is noticed, gets `token-expired`, and signs no other.
- `TestFaultsDoNotSpreadAmongNodesWithLimitedCPU` fails on 3 of 16 other seeds, by its scripted clients' rejoins.
- Of 2,560 schedules over all 64 combinations of the search's options, 16 missed promise 3, none after a single fault, and 38 did not converge. The latter are not traced, nor is the miss of seed 977101042 with `--extended`.
- As a partition of 700 ms between regions healed, a far standby took a healthy owner's room, in `sim`.
- A join that was refused with `token-expired` during a loss of the store replaced a live member. Keyed requests may accept room names of any length.
- A recorder exits if it gets a new token key before the gateways do.
- A loss on the relay can drop the last packet before a pause without a gap. A gathered section's first standby keeps changing to a node without a relay path.
- `GET store-members` briefly shows ready members as down after restarts. A Firefox reload after its first gateway had died left the member listed.
- One room behind a relay path of 160 kbps with a buffer of 1 s lost half its audio, and had several takeovers.
- With five store members, a write needs only two disks while two members rejoin. Its loss starts a generation.
