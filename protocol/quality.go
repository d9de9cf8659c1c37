package protocol

// ClientQuality is what a client has measured since its join. Each report replaces the previous one.
type ClientQuality struct {
	// JoinMillis is the time from the start of the connection to the first media packet, or 0 before that.
	JoinMillis uint32 `json:"joinMs"`
	// VideoMillis sums the time of the camera tiles that were visible and not paused.
	// StalledMillis is the part of it in gaps of over 200 ms between shown frames.
	VideoMillis   uint64 `json:"videoMs"`
	StalledMillis uint64 `json:"stalledMs"`
	// AudioMillis is the audio that was played, without silence. ConcealedMillis is the part that replaced lost audio.
	AudioMillis     uint64 `json:"audioMs"`
	ConcealedMillis uint64 `json:"concealedMs"`
	// CPULimitedMillis is the time in which the client sent less video for lack of CPU.
	CPULimitedMillis uint64 `json:"cpuLimitedMs"`
	// RTTMillis is the mean round trip to the node.
	RTTMillis uint32 `json:"rttMs"`
}

// CallQuality describes one member's call after its end. Shares are fractions of 1. A figure without samples is nil.
type CallQuality struct {
	// Cause is a sentence that names what limited the call most.
	Cause          string `json:"cause"`
	DurationMillis int64  `json:"durationMs"`
	// IsPartial means that the node's figures cover only the end of the call, because the earlier ones were lost.
	IsPartial bool `json:"partial,omitempty"`
	// JoinMillis is the time from the join's commit to the end of the first media handshake.
	JoinMillis *int64 `json:"joinMs"`
	// VideoStall is the node's estimate of the share of unpaused camera tile time without a current picture.
	VideoStall *float64 `json:"videoStall"`
	// PausedShare is the share of tile time for which the node had declared a pause.
	PausedShare *float64    `json:"pausedShare"`
	Downlink    LinkQuality `json:"downlink"`
	Uplink      LinkQuality `json:"uplink"`
	RTTMillis   *int64      `json:"rttMs"`
	// TakeoverCount counts the failures of the member's node, and MoveCount the planned changes of node.
	TakeoverCount int `json:"takeovers"`
	MoveCount     int `json:"moves"`
	RejoinCount   int `json:"rejoins"`
	// FailoverGapMillis sums the times from a node's failure until the next node had a path to the member.
	FailoverGapMillis int64 `json:"failoverGapMs"`
	// Client is nil unless the client has sent a ClientQuality.
	Client *ClientSummary `json:"client"`
}

// LinkQuality has the means of one direction of a member's link. Bitrates are in bits per second.
type LinkQuality struct {
	Bitrate *int64 `json:"bitrate"`
	// Estimate is the link's estimated capacity. That of the uplink is known only while the member sends video.
	Estimate *int64   `json:"estimate"`
	LossRate *float64 `json:"lossRate"`
}

// ClientSummary is a client's last report, and the shares that follow from it.
type ClientSummary struct {
	ClientQuality
	VideoStall *float64 `json:"videoStall"`
	AudioLoss  *float64 `json:"audioLoss"`
}
