# An orderly stop of the store excludes a rollback

**Problem.** Every process got SIGTERM, the store exited first, and the nodes returned at new addresses. The [check for a rollback](store-restarts.md) then awaited the earlier nodes for ever.

A node that exits after the store has nowhere to record that. The new processes get the same inputs as after a rollback whose witnesses are cut off, unless the *store* can prove that its disks are current.

| Option | Verdict |
|---|---|
| A member delays its exit while nodes drain | Not built. It covers simultaneous signals only, and every restart of a member would pay for it. |
| A node writes its exit to its own disk | Not built. The hosts of the report never return. |
| A refused connection proves a node's exit | No. A firewall refuses too, and a host that is gone is silent. |
| A member writes "stopped" at SIGTERM | Not enough. The usual way to copy a directory is to stop its member first, so the copy has the mark. |
| **The mark names each log's position, and the inode and creation time of its directory** | Chosen. A copy, a truncated log and a later start each contradict it. |

**Rule.** A process that has served clients knows that its disk is current, and passes that on in such a *stop record*. If the members without a current disk are no quorum, the recovered store keeps its cluster ID.
Nodes and gateways then see an ordinary outage, so their code is unchanged. They still compare revisions.

- An unverified restart stays unverified through a later orderly one, because the ID that is kept is the unverified one.
- The change time would also notice a renamed directory, but Kubernetes changes it at every mount with `fsGroup`. It is used only on a file system without creation times.
- Two of three members suffice, so one may crash or return empty.

**Cost.** A member reads its log once more at SIGTERM, and syncs one file. A snapshot of a whole *volume* keeps inodes. If most members return to such snapshots of one orderly stop, only the
processes that answer can reveal it, as with an external etcd.

**What remains.** A node that has exited without the store is not retired, since nobody can know of its exit. `LostNodeNotRetired` names it, and it blocks nothing unless the store is lost.
