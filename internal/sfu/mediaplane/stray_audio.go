package mediaplane

// StrayAudio is an SRTP audio packet that a client has sent to a standby. The standby's worker emits it, and the
// owner's takes it as a command. Only the owner authenticates it.
type StrayAudio struct {
	Key    SessionKey
	Packet []byte
}

func (StrayAudio) isEvent()   {}
func (StrayAudio) isCommand() {}
