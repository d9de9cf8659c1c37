# One admission check

**Problem.** The gateway checked a token's age, a separate request checked a return, and the owner checked revocations and the generation. What a join inherited was read from the reason of a leave. Eleven bugs came from the gaps between these.

Now the gateway only passes on what it has verified, and `moderation.DecideJoin` decides against the staged state with which the join commits. The earlier request remains only so that an expired token creates no room. Every refusal follows a write, and counts against a rate apart from the identity's, so a refused holder cannot disconnect the member.

## Which token a return continues

| Option | Verdict |
|---|---|
| Compare `iat` and `exp` | Two tokens from the same second can differ in rights. It remains for members that an earlier release has stored. |
| A digest in the resume token | A repeated join with the same `requestId` and another token would get a resume token for that one. |
| **A digest in the record** | Chosen. It adds 29 bytes to each stored change. |

## Invitations

Comparing the invitation's `iat` with the revocation would depend on two gateways' clocks, so both carry a roster version. A demotion stores it in the identity's override, which lasts 12 hours and so outlasts the meeting and the invitation.

Refusing every guest of a removed host at the next reload would have been simpler. Those who were in the meeting at the removal are visible to the other hosts, so they may reload. One that had left is refused, which stops a host from preparing a second identity.

An invitation also names the hosts who have invited its issuer. The first version did not, so a host could invite and promote itself, and keep an invitation of that second identity.

A return token may name any of the identity's recent members. If it had to be the latest, a second holder who joins during the guest's reload would cost the guest its admission.

**Cost.** A client that passes no return token waits again after a reload with an invitation, or is refused under the lock. So does a guest who closes the tab. Moving to another device needs a leave first.

## A new store

It refuses tokens that are dated before its creation. Undated tokens are accepted, or an application that signs no `iat` could never start. An `iat` of whole seconds counts as the end of its second.

**Cost.** Tokens that were signed before the cluster's first start need `accept-earlier-tokens`. An issuer whose clock is behind is refused for that long after it. A revoked token without a date still joins after every disk is lost, unless `store.expects_data` is set.

## A restore

A resume is checked by the access token with which its member joined, so it needs no new claim. The first version refused it for good. That made `accept-earlier-tokens` useless, since the command needs an open generation, and the clients resume within a second of that. The second let them retry until their timeout, so a client kept a wrong roster for over 30 s without being told. The refusal now has `retryAfterMs` for 15 s.

**Cost.** By default, every call in a backup ends. Its clients retry for 15 s before they learn that.

## A join that commits after a loss of the store

| Option | Result |
|---|---|
| Stage its leave, and refuse it | 11 schedules of `TestRandomStoreLossesLoseNoChange` failed. A client that repeats the join with a new token got `left`. |
| Also forget its `requestId` | Those passed, and this landed. The simulator's checker then found one join with two members, in three tests. It was reverted after 5 minutes. |
| Give the room up, or rewrite the staged changes | Not tried. The first moves calls during a recovery, and later changes refer to the join's version. |
| **Keep the entry, and refuse its connections until one has a later token** | Chosen. |

**Cost.** Without a later token, others see the entry for 30 s, with no media. A takeover in that time forgets the refusal. Little depends on that: the owner that staged the join had its room's revocations.
