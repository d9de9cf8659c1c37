# After every store member had moved, the last node exited with its calls

**Found by** an independent tester (a model).

**How it showed.** The store's disks were started under new names, and the other processes got the list by a rolling restart. The last node found no successor, and all ten callers needed new sessions.

**Cause.** A node with the old list could neither commit a standby's grant nor see the records of the peers that had restarted. So its rooms lost one standby after the other.

**Fix.** An isolated node already reported to a generation through a peer. It now sends every transaction that way, and reads its watched keys once a second. It also watches a few unknown nodes that send it heartbeats, since every peer may have a new address.
It stays not ready and still gives up its rooms.

| Option | Verdict |
|---|---|
| Take a peer's incarnation from its heartbeat | Not enough: the grant still needs a commit. |
| Relay only during a drain | Not enough: with a minute between the restarts, a node without a usable standby abandons its rooms after 10 s. |
| Learn the new `store.endpoints` from a peer | Not built. It leaves a firewalled node as it was, and lets one wrong file redirect the cluster for good. |

**Cost.** An isolated node makes three reads a second through a peer. `controltest` had kept the watches of a blocked process running, and now stops them.

**Tests.** `TestNodeWithoutTheStoreDrainsToPeersThatHaveRestarted` and `TestRollingRestartAfterAMoveOfTheStoreKeepsEverySession`.
