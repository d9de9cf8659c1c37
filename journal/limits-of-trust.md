# Three bugs that need another trust model, and three leads that are no bugs

These were examined by reading and argument. Code was built only for K19.

## One host's secrets open the cluster (K10)

| Option | Why it does not close the hole |
|---|---|
| Asymmetric tokens | A gateway signs invitations and resume tokens, so it still holds a key that admits to any room. Every application would also have to change its signer. |
| A certificate for each process | A stolen one could be revoked alone. Until then its holder is a node: it may claim any room, because any node must be able to recover any room. |
| Store accounts by role | A node writes every room's keys for the same reason, and so can delete a revocation. |

Containing a host needs rooms that are tied to hosts, which is the opposite of failover. Separate clusters give that today.

## An unwitnessed rollback (K16)

If every disk returns to an earlier instant and every process ends, all state equals that after a power loss at that instant, which must resume without an operator. So only a witness outside those disks can tell.

| Witness | Result |
|---|---|
| A file on each node | A rollback of the hosts takes it too, and a replaced container has none. It would narrow the case, and give stateless roles a disk. |
| The clock | A long outage looks the same. |
| Resume tokens and the memory of processes | In use |

A rollback by *copying files* does leave a trace, and [is now noticed](copied-directories.md).

A first message index from the clock would only hide the checker's finding: no client sees an index twice, and the old answers would remain.

## A false acknowledgement of a removal (K19)

`TestFalseAcknowledgementDoesNotConfirmARemoval` shows it: the cut-off owner still forwards the removed member to another, and the repeated removal answers 404. Two fixes were built, and both pass that test. Each ran against the 101 tests of `control` that concern restrictions.

| Variant | Failed tests | Of 30 crashes of one host, requests that stay at 202 |
|---|---|---|
| `Ledger.HandleLeaveAck` ignores a leave that an exposure record may lack. | 29 | 21 |
| `Room.recordLeaveAck` waits until every other member of that record has its media at this owner. It needs nothing from the SDKs. | 4 | 3 |

The first is sound, but after any crash every removal and end answers 202 until the node restarts or is retired.

The second fails whenever some other member is offline or hidden, although the removed client is honest. It also only narrows the hole. The other member's path is evidence of the present: it can be cut off a second later and rejoin at the old node, whose roster still has both. Two modified clients can talk at any time.
The same holds for the other members' acknowledgements. Making them last needs a client that refuses an owner with an older roster, and so has no media in that partition.

Neither was kept. Only the cut-off node knows whom it serves, and a lease that ended its calls would stop media whenever the store is down. `retire` is the operator's proof that it serves nobody.

## Leads

| Lead | Finding |
|---|---|
| A token joined after `remove` had answered `not-found` | The run's target was a viewer who could leave at any moment, and half of its removals are a host's. That command finds no former member of an open room, and its error says that nothing has changed (`TestHostsRemovalThatFindsNoMemberRevokesNothing`). The checker expects the server API's rule, which revokes despite its 404. The log does not say who sent that removal, so this is an inference. |
| After a gap, the SDKs drop a server message with an expired key | The ID covers the key, the recipient, the topic and the text. Such a message repeats an action that the client has received, and each new action needs a new key. Delivering it would repeat messages after a loss of the store. |
| A rolling restart and a loss of the store drop webhooks (K4) | A room with undelivered events keeps an owner and standbys, and a drain moves it. `TestWaitingWebhooksSurviveARollingRestartAndALossOfTheStore` passes without a change. |
