# Members with working media time out beyond a partition

**Found by** an independent tester (a model), with real processes; 7f5a4ee has it too. A partition cut off an owner and a gateway, and both standbys restarted. A join on the store's side had the room claimed without a replica.
The earlier members kept their media at the old owner, never saw the newcomer, and got `left` with `timeout` when the partition ended.

**Cause.** No standby took the clients, so nothing showed the old owner that it was superseded. The new owner never heard of them.

**Open.** The old owner has the same inputs as after a crash of the other zones, and must continue the call. The new owner has the same as after a crash of the old one whose clients have vanished, and must time them out.

| Option | Why not |
|---|---|
| Keep the members that the record of rivals names | Tried. The test passes, but members without signalling or media no longer time out, which fails `TestJoinAfterTheTimeoutOfHiddenMembersDoesNotConfirmAnEnd`. After a host's crash they would stay listed for 24 hours, in place of the promised 30 s. |
| The old owner sends its clients to the other gateways | Tried, every 10 s while it lacks the store, a gateway and a majority. Members who reach another gateway then stay, but the test's do not reach one. And the first one there causes the claim: with one client of each kind and no newcomer, a call that stays whole for 100 s today was split at 25 s, and had lost a member at 50 s. |

With the test's partition, and with a crash of that side and its members instead, the store's side sent the same 5,530 messages and transactions at the same times.
The members reach no process there, so no fix can keep them and also time out vanished members after 30 s.

**Test.** `TestMembersOfACutOffOwnerDoNotTimeOutAfterItsStandbysHaveRestarted` is an expected failure.
