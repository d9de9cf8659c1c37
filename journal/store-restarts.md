# Verifying a restart of the whole store

**Problem.** Seed 1150 of `search --requests --extended` answered 404 for a running room. Every store disk was rolled back, both gateways and one node had restarted,
and the room's owner was cut off. No reachable process knew a later revision, so the old state counted as current. The known issues called that unavoidable,
because "nothing reachable differs from a store without a loss". But two things differ: the whole store has restarted, and a registered node has not been heard since.

**Rule.** Each recovery changes the upper half of the store's cluster ID, and the generation's record repeats the last verified one. A process that knows a revision from before
the restart, itself or through a heartbeat, compares it and verifies the restart. A process that knows none waits for such a process, or until every node has reported or is retired.
The generation, its rooms and its tokens stay.

## What no design can do

Take a set S of nodes that do not answer after a restart. In run A the disks are current and S is down. In run B the disks are rolled back, S is cut off and has committed
later changes, and every reachable process has the memory that it has in A. Until S returns, each reachable process gets the same inputs in both.
So a design that answers in A without an operator is wrong in B. Seed 1150 is B for "everything restarts and one node stays down", so no timeout can fix it.
The only choice is in which runs A to wait.

| Option | Waits for a node that is down | Still wrong if | Verdict |
|---|---|---|---|
| Trust the disks, as before | Never | No reachable process has seen the lost state | Seed 1150 |
| Start a generation at each restart | After each loss of the store's majority | No registered node has seen it | It also voids every token. |
| Await every node, and keep the generation | After each loss of the store's majority | The same | One dead node stops all joins until an operator acts, although running gateways have just seen the store's last revision. |
| Await every node for a fixed time | For that time | The partition is longer | A guess, and each restart with a node down pays for it. |
| No signal from the store: each new process needs a running one, or every report | After each restart of all nodes and gateways | As the next row | It covers an external etcd, but blocks the replacement of all nodes beside a healthy store. |
| **Await every node unless a process has outlived the restart** | Only if the store, every gateway and every reachable node have restarted | As the second row, or the reachable survivors have seen nothing later than the old disks | Chosen |

The last case needs a survivor that heard neither the store nor any other process from the time of the old disks until the restart, while all others are then cut off or restarted.
It is run B for "the store restarts while nodes are down". A disk that is only a heartbeat interval old needs no such isolation.

**Cost.** After a power loss of the whole cluster, a node that does not return at its address blocks joins until `steadycall admin retire` or `open-generation`. `/readyz`, the logs and the API's error name it.
The store already waits like that for each of its members.

| From the store's return to a confirmed join, in virtual time | Without the check | With it |
|---|---|---|
| Only the store restarts, with or without a dead node | 30 ms | 30 ms. Survivors do not wait for the write that verifies. |
| Every process restarts | 30 ms | 130 ms |
| Every process but one gateway restarts, and a node is dead | 30 ms | 130 ms |
| Every process restarts, and a node is dead | Not blocked | 120 ms after its retirement |

**Search.** `search --requests --extended --first-seed 7300001 --count 3000` fails the same 14 seeds as ed375955: 11 late rejoins and 3 nodes that are not ready. Neither has a wrong answer,
so these seeds show only that the check costs nothing there. A build that always awaits every node fails the same 4 of the first 1,000.
That hides its cost, because the simulated operator retires a dead node within a second.

## Details

- **The signal is no key.** A write by the recovering member would raise the revision, and hide a rollback by one. Every result already carries the cluster ID.
- **The reports are writes too.** So the first process stores the revision that it found, and witnesses are compared with that until the restart is verified. The test with eight added nodes covers it.
- **A revision of an unverified store is never gossiped,** or two new processes would vouch for each other.
- **The model** (`TestStoreRestart`, 58,000 states, three mutants) found one more run: a witness informs a node that has already reported, and then ends. The restart is verified unless that node reaches a gateway or the store first.
  That is a rollback whose witnesses have all ended, and it is detected late.
- **An external etcd** keeps its cluster ID through a restart, so nothing changes for it.
