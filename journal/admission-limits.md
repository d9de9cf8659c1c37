> Commit a0b6490 has the code of this entry. That code is not in the product.

# Members before newcomers

**Problem.** Promise 5 says that no call is dropped to make room. The gateway applied `max_connections` to the HTTP
request, before it could tell a resume from a join. With two gateways of 10 connections, 20 members and 30 newcomers that
retry every 200 ms, one restart locked out 9 members, in both of two runs on real processes.

**Options.** None was measured except the last.

| Option | Why not |
|---|---|
| Reserve a share of the connections for resumes | No share is enough: with two full gateways, the survivor needs twice its limit |
| Put the resume token in the URL | Proxies log URLs, and existing clients would count as newcomers |
| Evict a recent joiner for each resume | That drops a call too |
| **Apply the limit to joins only** | Chosen. A member has one connection, so the nodes' admission already bounds resumes |

The same runs now lock out nobody. The cost is that a gateway can exceed its limit by the members of those that failed.

Connections that have not shown a token still need a bound. Refusing new ones at that bound would bring the fault back,
so the oldest is closed instead.

**Every limit that can refuse a client.**

| Limit | How a member gets past it | Test |
|---|---|---|
| `gateway.max_connections` | It applies to joins only | `TestMembersGetInBeforeNewcomersAtEveryLimit` |
| A node's participants, CPU and egress | Resumes, takeovers and recoveries already bypassed admission | The same |
| Unauthenticated gateway connections | The oldest is closed | `TestSilentConnectionsDisplaceNoMember` |
| A node's TCP and TLS media connections | The same. Any 20,000 idle connections used to close the port | `TestSilentConnectionIsClosedInPlaceOfAMember` |
| A gateway's open files | Joins stop at three eighths of the limit | `TestConnectionLimitLeavesOpenFilesForTheMembersOfAFailedGateway` |
| Message rate, and unsent bytes | Each connection has its own | `TestFloodIsCutOffAndLosesNothing`, `TestClientThatDoesNotReadAffectsNoOther` |

**Open files.** A resume cannot bypass this limit, so it is the one place where a share is reserved. Joins first stopped at three quarters of it. Two gateways
with 200 files each then admitted 300 members without media, and 116 of them timed out while one gateway was down for 35 s. With three eighths, the survivor has room for both.
Members do not return to a restarted gateway, so a full cluster that refills it and loses it a second time can still exceed the limit.
