package mediaplane

// MayStopMedia reports whether command can carry a mute, a removal or an end. A worker must run it, and the commands
// before it, ahead of every datagram that arrives later.
func MayStopMedia(command Command) bool {
	switch command.(type) {
	case PutSession, RemoveSession, CloseRoom:
		return true
	default:
		return false
	}
}
