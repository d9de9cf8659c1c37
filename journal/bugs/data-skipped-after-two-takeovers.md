# Members skipped acknowledged messages after both standbys had taken over

**Found by** an independent tester (a model), in 3 of 3 runs on real processes; commit 7f5a4ee lost nothing. An owner replaced its unreachable second standby and then failed. The first standby took over and delivered, and the replaced one superseded it with its higher epoch. 55 receivers lacked four acknowledged messages each, 11 of them without `dataGap`.

| Cause | Fix |
|---|---|
| The clients brought the first standby's indexes, which exceeded those of the new owner. It continued them after every message that it had accepted while they waited. | They get `dataGap`, and continue from their position at the attachment, or after the entries that an earlier owner may have delivered. |
| Both standbys continued one `serialJump` above the old owner's last serial, so one index named two entries, and a client seemed to be past the gap entry. | A merge adds a multiple of `serialJump` that depends on the node's epoch. A constant would collide again if both standbys merge. |

**Cost.** Such a member can get two notices. After the first it can get a message again, which both SDKs drop.

**Remaining, from the code.** Messages that the new owner has delivered before such a member attaches are still skipped, with `dataGap`. Two standbys that are both 128 or more epochs above their owner use the same multiple.

**Tests.** `TestMemberWithARivalsIndexGetsTheMessagesAcceptedWhileItWaited` and `TestReplacedStandbyRepeatsNoIndexOfTheOtherStandby` in `internal/sfu/control`.
