# Review of the tests that changed since 59a92dc7

The reviewer is a model that did not write the change. It compared each Go test function and helper that exists in both
commits, listed the 149 test names that have gone, and read most of the diffs of the checker and the search. Renamed
tests were checked by their helpers and the authors' lists, not line by line. Of the JavaScript tests it read two diffs,
and of the simulator's client and the recorder none.

The 149 names are renames or rows of `replaced-tests-*.md`. The exception is `restoration/guard_test.go`, which is
listed only as a file.

## Restored

| Test | Weakness | Now |
|---|---|---|
| `isStoreDownAtEnd` | Packet loss or a rate limit of store members excused a failed final read. | Neither does. |
| `TestNoRequestIsConfirmedWhileALostHolderServesTheMember` (unlisted) | It accepted every code but 200 and 404. | Only 202 and 503 |
| `TestRemovalIsPendingAtASuccessorThatSeesNoLostMajority` | "Not confirmed" also holds if no standby has taken over. | It requires the takeover. The earlier precondition, an attachment within 1 s, fails on main. |
| `TestRemovalInLongEndedRoomSurvivesLossOfStore` | It accepted the refusal of all earlier tokens in place of the revocation. | The assertion of 59a92dc7 |

## Accepted

| Change | Reason |
|---|---|
| 202 for 503, provisional `joined`, retirement for timeouts, `token-expired` | Rules B, C and E. Each test keeps its faults. |
| `maxLogLength` of 1,024 | The checker allowed no replacing snapshot before, and now allows one at the documented limit. The limit was 8,192; that change is for bug 17, and is not among the design's breaks. |
| The excuses of 7f056724 | A second index needs a loss and a gap at the sender. The absent member needs a destroyed room. |
| Deletion within 90 s | It is the documented bound: 60 s of retention and 30 s for a batch. |
| `copyTracker` ignores a rolled-back disk | Rule E ends unreported rooms. A copy that a server discards is still not excused. |
| `findTimeoutTime` (unlisted) | It excuses a timeout only after an outage that no resume or media has followed. |
| `omitLostReads` (unlisted) | It omits only server API reads of a version that no node held at the loss. |
| `TestSocketOverflowIsNotUplinkLoss`, `TestPacketLossDropsItsShareOfMediaUntilRecovery` | Both check more than before. |
| `TestLoadEmulatesRegions` | It is new, and its lower bound follows from the emulated distance. |

## Accepted with a reservation

- `sizeFaultDelay` of 400 ms is a product change, and no test was changed for it. The rate of needless moves is still unmeasured.
- Three tests of 59a92dc7 keep their limits only for clients without the fallback stream. For the default client they are
  expected failures, and so regressions: `TestKeyframeRequestsOfFallbackClientsShareOneLimitAndRewindNoTile`,
  `TestLinkJustUnderTheNextLayerRarelySwitchesForFallbackClients` and `TestSizeLimitOfEveryNodeMovesNoRoomOfFallbackClients`.
- The search allows a `dataGap` after every loss of the store, even if a node still has the log. Since ended: [messages-through-store-loss.md](messages-through-store-loss.md).
- The eight tests of copy handovers have no replacement. Rule E deletes the mechanism, but one of its outcomes is lost; see below.

## The tables "Rosters and data" and "Partitions"

The test of each row, or its replacement, has no marker and passes.
Rows 1, 4, 5 and 8 of the first table, and rows 1, 3, 9 and 10 of the second, end as limits.

## Bugs from the code review

In each, a room ends, the store is lost, and the room returns with its members. A removed one could then resume.

| Trigger | State |
|---|---|
| An earlier owner is unreachable for over 10 minutes, and the final holders have discarded their copies. With a revocation, 59a92dc7 kept them. | Fixed: the copy of an ended room stays while it has a revocation, without its log. |
| A rolled-back disk lists members, and a node's copy of an earlier meeting's end counted as their report. | Fixed: only a copy with members does. |
| As the first, without a revocation. 59a92dc7 fails too. | Fixed (`generations.md`): `TestEndPrevailsOverAnOwnerThatWasPausedBeyondTheRetention` |
| An earlier owner is unreachable, and the final holders restart in turn. 59a92dc7 passes, by its handovers. | Fixed (`generations.md`): `TestRemovalPrevailsOverAnOwnerThatWasPausedDuringARollingRestart` |

An exposure record does not cover these, since it ends when the clients acknowledge, while the stale copy remains.

Not bugs, as far as tested: 300 schedules of invalid `data`, `applied` and `resume` fields, beside restarts, outages and
store losses, caused no panic, and no gap or loss for other members.
A removed member's messages that wait for the byte budget are delivered after the removal's 200.

# Review of the tests that changed since a844f4a3

Another reviewer, who wrote none of these changes, read the diff of every modified or deleted test, of the testbed and of `repro-scripts.patch`, and the lines removed from tests
that were added since. No existing scenario or report changed. No test that passed has got an expected-failure marker. Four Go test names have gone, all listed in `replaced-tests-*.md`.

## Restored

| Test | Weakness | Now |
|---|---|---|
| The checker: a second index (unlisted) | It no longer needed a gap at the sender. | It needs one since the loss. The earlier rule, a gap before the echo, failed 1 of 2,000 schedules, in which the gap came 6 ms later, as the protocol now allows. |
| The checker: a sender's order (unlisted) | Destroyed messages were exempt. | Each receiver's deliveries are checked. |
| The checker: a gap out of position | It also excused a message that was skipped *before* the loss. In `load` that was any message of the run so far. | Such a skip is a violation. |
| `TestLevelFollowsABacklogThatDoesNotDrain` (unlisted) | Its collection became longer, and its limit 0.5 in place of 0.2. | Both cases. The other rows follow the controller's new thresholds. |

Each rule of the checker has a case that its previous version accepts. They ran in a scratch build that adds a silent node, a crash and a loss of the store to each schedule of `search --requests`
(seeds from 7700000 and 7701000). Of 2,000 schedules, 739 destroyed a message, and no other broke the promise about messages. Two had late rejoins, and one was the stated limit of a rollback whose witnesses are cut off.

## Eased, and not restored

| Change | Verdict |
|---|---|
| `TestRemovalInLongEndedRoomSurvivesLossOfStore` after a rolling restart | It accepts the refusal of all earlier tokens again, which the first review had undone. The handover that kept the revocation is deleted. The token stays refused, unless an operator runs `accept-earlier-tokens`. |
| `controltest` keeps media flowing while a control loop is behind | More lenient. It stays, because the real workers run on their own goroutines and never wait for the control loop. The five tests that use it pass without it at their own seeds. Without it, `TestFaultsDoNotSpreadAmongNodesWithLimitedCPU` fails with `-cluster-seed` 2 and 5, as at a844f4a3. Their passing now is no gain of the product. |
| The interim replies' test: a hang is 2.1 s, and was 1.1 s (unlisted) | It follows `maxLag`, which is documented. A hang of only the control loop is taken over 2 s later than at a844f4a3. |
| The black-box checker lets a gap follow its position (unlisted) | It now needs the loss of the store and a node, so it is stricter on the whole. |
| Schedules of `search --regions` settle for 32 s in place of 12 s (unlisted) | The limit was raised after failures, of which two were traced. With 12 s, 4 of seeds 1200 to 1449 (`--requests`) still end with a standby missing or not reaching its members: 1343, 1393, 1438 and 1444. A return to the members' region may explain them; they were not traced. Other schedules keep 12 s. |
| `checkRevivals` binds only confirmed requests, and no run with a later fault of a gateway | It is new, where the search excused everything. It is narrower than the promise: one gateway's fault excuses all, although the others have the tombstone. |
| The large revival model has two changes of holders in place of three | Three did not finish. |

## Accepted

| Change | Reason |
|---|---|
| The index may fall after a gap, and a gap may await the sender's timeout | Both need a destroyed message, and are in the protocol. A run that ends within 30 s of the loss does not check the latter. |
| The simulator asks the nodes which messages they have mirrored | A node that mirrors nothing would be excused, but would fail `TestChangeOfOwnerDuringALossOfTheStoreLosesNoMessage`. |
| With regions, simulated clients race gateways, and their tokens name their region | Both SDKs race. The simulator models that race, and does not run their code. Results assume a token service that knows each region. |
| Clients in the region tests report silence; nobody times out while a region is cut off | Both follow the product, and the tests are new. |
| Convergence by section; three keys with the tombstone; the video slot in browsers | As strict, or stricter |
| The deleted cases for servers of 7f5a4ee | Releases do not mix. |
| `repro-scripts.patch` | It follows the design's breaks. With `store.expects_data`, `roster/33` no longer tests the default. `operator/03` now requires the old process's refusal. |

## The product

- **Host commands.** The owner skipped its check of the sender for any used sequence. A removed host could so end the room, and a different mute with a used sequence left the microphone on.
  A repetition must now equal its command (`command_sequence_test.go`).
- **Tombstones.** A reading found nothing beyond the limits in [tombstones.md](tombstones.md).
- **Sections and the relay** need `TESTBED_SECTION_SIZE`. Without it no section opens, no worker gets a route, and relay datagrams are dropped. No token can name a section.

# Review of the recorder and the simulated client, 59a92dc7 to ed375955

A third reviewer, who wrote none of it, read the diffs of the checker's recorders, `references.go`, `sim/client.go`, `synthetic` and `controltest/client.go`.
It did not read the new CPU and network models, or all of the other checker files.

Every check that left `recorder_media.go` is in `recorder_video.go`: corrupt frames, foreign senders, undecodable frames, deadlines and lip sync.
Two are new: a shown frame must have been decoded, and must not go back in capture time.

## Restored

| Code | Weakness | Now |
|---|---|---|
| `raceGateways` | A rival's handshake took only the round trips between regions, since the one on the client's link ran during the head start. So the client left a silent gateway up to 150 ms sooner than either SDK. | The link's two round trips follow the head start. No test changed. Earlier figures for the loss of a region were not measured again. |

## Eased, and not restored

| Change | Verdict |
|---|---|
| A decodable 90p fallback frame ends a stall and the failover's video gap, even if the tile never shows it | Decided in [guard-metrics.md](guard-metrics.md). Promise 3 therefore no longer bounds the return of the sharp stream, except for clients without the fallback. The stall of shown frames is reported, and is the one that a viewer sees. |
| Video delay counts only shown frames (unlisted) | A sharp frame that the fallback has overtaken is left out, so high percentiles are lower than by the rule of 59a92dc7 and do not compare with it. No promise reads them. |
| `Tile.Keyframes` omits the fallback stream's | A count of keyframes says nothing about that stream. |

## Where the simulated client does better than a real one

- Its two streams have equal capture times. A browser's differ by a few milliseconds, for which the selector's 12 ms allow.
- It decodes a repaired frame after a later one (`AllowsReordering`), which the Go SDK does not do by default. 59a92dc7 did so too.
- The race knows which gateways answer, and its first attempt has every gateway as a rival, where the SDKs have 15.

The fallback's size, bitrate and frame rate equal those of `web/sdk/encodings.js`, and the playout is the Go SDK's own code.

# Review of the changes since ed375955

A fourth reviewer, who wrote none of them, read each hunk that removes or changes a line of an existing test, checker, scenario, simulator or load generator, up to commit f7789c7c.
It did not read the new tests. A second reader accepted its three corrections of the black box's checker (8e450baf, 30399063, c75fe0ea). Its changes of the product have had none.

## Restored

| Code | Weakness | Now |
|---|---|---|
| The failover's video gap (above) | An unshown frame ended it. | It ends when the tile shows a later picture, so it includes the playout delay, which 59a92dc7's did not. `first_video` does too. |
| Video delay (above) | It omitted sharp frames that were not shown. | It has every sharp frame, and the shown fallback frames. The others would lower it. |
| `TestKeyframeAfterQueuedFirstReportsIsOlderThanFrameBeforeThem`, `TestLateFirstKeyframeOfALayerIsOlderThanTheOtherLayersSecond`, the link "slow uplink" (unlisted) | 77dac500 overwrote the first two, and deleted the third. | All three pass. |

The same run of `sim scenarios/peak.yaml --scale 0.25`, at 5339493d:

| | Earlier rules | Restored rules |
|---|---|---|
| Video gap, p50 / p99 / longest, ms | 327 / 718 / 740 | 528 / 940 / 1,286 |
| Delay p95 on weak links, ms | 265 | 275 |

The stricter gap added no miss to 1,900 schedules of `search --extended`, and two to 600 with `--requests` (from seed 8820001).

- **8820238, fixed.** A zone crashed with the owner and a client's gateway. The successor moved a tile to another slot for lip sync, and the `slots` message came 3 s late.
  The tile was frozen while its frames were decoded, so the watchdog saw nothing either. No tile now moves for 4 s after a takeover. The gap falls from 3,272 to 1,363 ms.
  With three zone crashes in a minute, the speakers' frames in a paired slot fall from 77.5 to 76.2%. A move during the loss of a gateway alone can still freeze a tile.
- **8820155, open** (`picture-shown-late-after-senders-rejoin.yaml`).

## Eased, and not restored

| Change | Verdict |
|---|---|
| b13ac93a: a simulated watch retries within 2.4 s of a partition's end, in place of 10 s | The model follows a measurement of the real client, and its 5 s timeout. Two open findings pass with this commit, so their passing is not only a gain of the product. Searches before and after it do not compare. |
| The simulated operator also retires dead nodes after an unverified restart of the store | It follows [the product](store-restarts.md). The search therefore hides a wait that is new, and that lasts until a real operator acts. |
| `TestPartitionBetweenRegionsMovesNoRoom` is replaced | Rooms on one side keep the old assertion. Rooms that span the partition now lose up to 1 s of audio, and lost none on one node. |
| `experiments/regions.test.js` limits only the video gap of a client whose own section survives | Its audio has no new epoch to measure from. Only the simulator checks that gap. |

## Accepted

| Change | Reason |
|---|---|
| c4ad3dae, the checker's listeners of other sections, blocks in the search, the convergence check | Each is stricter. |
| The roster checker lets a client skip the changes of the audience | Only in rooms that have one, and seeing such a change is a violation. |
| `TestRoomMovesToItsMembersWithoutARejoin` runs with the relays blocked | Only then does such a room have one section. |
| The test of a picture loss after a takeover; the unplugged speaker; sound in a share | Each follows a change of the product, and checks as much or more. |
| The values of `TestSpeakerStaysSharpDuringASecondVoice` and `TestPackRunnersUsesFewestThreads` | They follow new thresholds. |
| Five open findings have moved to the fixed ones | Their files are unchanged. |

**The synthetic client** changed only through the Go SDK. Its two gains have JavaScript twins with the same rule and limit: the dating of a paused tile (a1e2dc40) and the earlier dial (136cc160).
The partial answer of f37b1b60 is only in JavaScript.

**A test that depended on the date.** `backup.Restore` read the real clock in simulated clusters, which start on 15 January 2027. From that day `TestRestoredBackupIssuesNoNumberAgain` would have failed,
and until then no simulated restore voided a token. The tests now pass their clock.

**The verification of a store restart** (6aa4bd75) was read for reordered results, repeated restarts and reports that overlap a waiting generation, without a finding.
The black box now runs that fault on real processes. The review of the [data gaps](bugs/false-gap-at-absent-sender.md) found three silent losses.

**Fuzzing,** 75 to 90 s each on one busy core, found nothing: attributes, partial answers, a host's messages (only 7,600 inputs), client and server messages, the uplink, the relay's messages and a worker's datagrams.
`FuzzDecodeServerMessage` and `FuzzUplink` ended with "context deadline exceeded" at their time limit, and saved no input.

# Review of the changes since f7789c7c

A fifth reviewer, who wrote none of them, read each hunk that removes or changes a line of an existing test, checker, scenario, simulator or synthetic client, up to commit ac32721c.
Its own change of the renewal, and of that test, has had no second reader.

## Eased, and not restored

Two mutations of the JavaScript SDK ran on three busy cores.

| Change | Verdict |
|---|---|
| A major stall excuses a takeover that restores no media ([the list](replaced-tests-browser.md#for-a-slow-host)) | **An SDK that ignores its standbys passed `status-page.test.js` in two of three runs,** with gaps of 15 to 17 s. The third had 453 ms of stalls, and failed. e89b5894 has since cut the lookback from 6 to 2 s, and the mutation was not repeated. `test/web` fails on that mutation on any host, but only a quiet host proves the takeover in real browsers. Run the stage there with `CHECK_SPEED_GOALS=1` before a release. |
| A minor stall excuses the limits of 1 and 3 s | 50 ms of late timers excuse a gap of any length. A busy host checks promise 3's times only in virtual time. |
| The rejoin's delay counts timers | With an audio timeout of 1,200 ms in place of 900, the listeners' test passed, at 850 and 900 ms of timers and 1,057 and 1,059 ms of real time. The old one would have failed. 15 tests of `rejoin-deadline.test.js` do. |
| A stall excuses a second peer connection, a needless rejoin or takeover, and a second without video | Easier on a busy host. A stall that the page itself causes counts too. |
| Waits of 120 s, the layout's 3 s, the recovery's 6 s | They no longer find a slow result. They still find a wait without end. |
| `sections.test.js` repeats a join that took section 0 | A section that opens only sometimes now passes. |
| Most browser tests have one store member | Those that fail the store keep three. |
| `getVerdictError`, and the smoke run's quality | A generator that falls behind fails no test, and then nothing requires the quality in real time. A violation or another cause of an invalid run changes the error's text, and still fails. |
| fd4c3193: no rejoin, and a second section, are required of a valid run only | A generator that lags 50 ms at p99 or 400 ms once, or drops 0.1% of its packets, excuses any number of rejoins. The promises still apply, and the simulator's `drain_test.go` forbids a rejoin on any host. |
| The simulated client races its redial after a silent gateway | It follows both SDKs (f0d8d2a6). Figures for the loss of a region before and after it do not compare. |
| A room of over 500 members is simulated in shards | A datagram between nodes can wait for the next window, and the random draws differ. Its figures do not compare with earlier ones. |

No real-time limit was restored, since a slow host could miss each one.

## Accepted

| Change | Reason |
|---|---|
| Offers and rejoin requests are withheld during a takeover; the slots in `sdk.test.js`; the order of the second failure | Each is stricter. |
| The simulator's checker maps a promotion to an update | `checkView` requires the exact form for each viewer, and a change of role needs a request. |
| The black box exempts viewers' rooms from the replay of clients' snapshots and from the version's freshness | `checkViews` compares those clients' members and counts instead. Other rooms keep the old checks. |
| The black box compares no webhook with changes from before a loss of everything | Versions can repeat after it. |
| The black box accepts `no-recorder`, and the recorder's entry without a session | Only for that refusal and that identity. `checkRecordings` covers them. |
| The black box accepts a `failed` recording, and assumes an earlier version behind fewer 404s | The first needs a destruction during that recording. The second needs a version from before the request. |
| `inferLeave` gives no reason to a viewer's leave after a removal or end was requested | That leave also acknowledges the viewer's request, and no other client sees it. Its version is still checked. |
| A join in a surge has 1.75 round trips in place of 2 | It is stricter, in virtual time. |
| `listCommands` omits the recording's two actions | `recording_test.go` checks their rights, repetition and failures. |
| `index-repeats-after-rollback-without-survivors.yaml` is deleted | `index-repeats-after-unwitnessed-rollback.yaml` differs only in `section_size`, and stays open. |

## The product's changes since d93dedd9

| Area | Result |
|---|---|
| Slow writes | **Fixed:** a node's renewal waited behind its other writes, while the claim that it prevents was urgent. A partition during a backlog could then move a healthy owner's rooms. The test models the queue; no real cluster showed it. Roster, registry and clock writes have conditions, so a late one overwrites nothing. |
| The Raft port | No test checked its authentication; `TestRaftPortAcceptsOnlyTheClustersStoreCertificate` now does, and fails without the role's name or TLS 1.3. The port decompresses nothing. `TestStoreSurvivesOutagesDuringAnUpgrade` passes against 59a92dc7, also with compression forced on. |
| Reports of silence | A report needs the session's password, two sessions, half of the owner's clients and a silent region. One client cannot move a room whose owner answers. |
| Recording | The example's page did not show a recording, and now does. That was checked once in Chromium, and has no test. |
| Early joins in sections, `mustWait`, the refusal of messages, 9728979a, 5135e56f, 4f2bd2fb, 1d0aee43 | Read, without a finding. |

## Not reviewed

The changes to the black-box checker that [the final check](final-check.md) made have had no second reader: it no longer flags a 404 that overlaps a room's first join, and in rooms with viewers it checks each client's view instead of versions.

In one quiet run of the browser stage, a stall of 71 ms excused a gap of 3,251 ms in a video slot after a SIGKILL, while the fallback picture returned after 117 ms. The old assertion would have failed. That gap is not traced.
