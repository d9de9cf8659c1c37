# Tests changed by the parts of a snapshot

| Test | Change | Reason |
|---|---|---|
| `TestSessionDescriptionsAreCompressedAndArriveUnchanged` | The case of an `Attached` is one of a `SnapshotPart`, with the same text and limit. | A snapshot's text of 4 KiB or more now crosses the mesh in parts. |
| `TestJoinsToALargeRoomSendEachGatewayItsRosterOnce` | It also counts the edits' text that is in parts. | The same |

An independent tester (a model) checked the replaced tests. It found the first one weaker: no `Attached` crossed the mesh, and its one part had 24 KB, where real parts have 4 KiB.
`TestSnapshotsAreCompressedInPartsAndArriveUnchanged` now sends the parts of `SplitText` and their `Attached` through the mesh, with the former text, a roster and edits. It expects the same snapshot, and the former limit of a quarter for the sum of the parts. They compress to 21 to 22%, where the undivided text compressed to 9%.
