package control

// FindCopiedMessageIndex returns the index of the last data message of room that the node could report, or 0.
func (n *Node) FindCopiedMessageIndex(room string) uint64 { return n.payloads.FindMirroredIndex(room) }
