# Rooms that span nodes: the control side

This replaces the control side of [room-sections.md](room-sections.md). [relay.md](relay.md) has the media side.
