# The status page misled in an incident

**Found by** independent testers (models), who watched it during faults.

| How it showed | Cause | Fix |
|---|---|---|
| Coverage read 100% with 0 of 18 members protected, and 55% with 18 of 18 | It was derived from the first standby in each room's header | The owners count their members with media, and those that a standby reaches. The share is unknown unless every owner answers. |
| A store outage read "Rooms 0", and a hung gateway left a healthy picture | The page kept its initial or last values, and requests had no timeout | Each figure comes from its latest request, and is unknown after a failure or 3 s without an answer |
| A dead node vanished after a minute, and a drained one at once, also from `admin nodes`. A repeated drain gave 404. | Only the registry was consulted | A gateway remembers the nodes that have left it, for 24 hours |
| A 150 kbps uplink read "Nothing limits this member's quality" | No finding read the uplink's estimate | One does, under 1,800 kbps |
| A curly quote in the token left no sign-in form. Token errors were parser text. | `fetch` throws on such a header, so no 401 came | Quotes are stripped, other text is refused at once, and both errors are plain sentences |
| A selected room opened out of view, and the takeovers were cut silently | | The page scrolls to the selection, and each cut list says so |

**Rejected.** Coverage in each heartbeat would walk every member five times a second. Departures in the store would survive a gateway's restart, but add a kind of record
to backups and restoration; the page says instead that nodes which left before the gateway started are not listed. Tables of stores and gateways would be new views.

**Cost.** `GET nodes` asks every node, and takes up to 1 s if one has just gone silent. It lists more nodes, and answers 503 until the gateway has read the registry.
Coverage is unknown while a node of commit 7f5a4ee owns a room.

**Tests.** `test/browser/status-page-faults.test.js`, `TestDrainedNodeStaysListedAndAcceptsAnotherDrain`, `TestDeadNodeStaysListedUntilItIsReplaced`.
