# Tests changed by the parts of a snapshot

| Test | Change | Reason |
|---|---|---|
| `TestSessionDescriptionsAreCompressedAndArriveUnchanged` | The case of an `Attached` is one of a `SnapshotPart`, with the same text and limit. | A snapshot's text of 4 KiB or more now crosses the mesh in parts. |
| `TestJoinsToALargeRoomSendEachGatewayItsRosterOnce` | It also counts the edits' text that is in parts. | The same |
