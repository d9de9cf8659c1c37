package controltest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/profile"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/sdp"
	"github.com/curvato/steadycall/protocol"
)

const (
	clientTickInterval = 250 * time.Millisecond
	signallingTimeout  = 3 * time.Second
	// TokenLifetime is that of each Client's access token.
	TokenLifetime = time.Minute
	// silenceReportDelay is that of the SDKs.
	silenceReportDelay = 300 * time.Millisecond
)

// Client follows the protocol as an SDK does, and fails the test on a gap in the
// roster's versions. Without a SilenceTimeout, every recovery is the servers' work.
type Client struct {
	Claims protocol.AccessClaims
	// AccessToken, if it is set, replaces the token that Start signs for Claims.
	AccessToken string
	// Join is the first message, until Joined arrives.
	Join protocol.Join
	// AnswerDelay is how long the client takes to answer an offer.
	AnswerDelay time.Duration
	// SilenceTimeout, if it is positive, is the time without media after which the client asks to rejoin.
	SilenceTimeout time.Duration
	// ReportsSilence makes it tell its gateway after silenceReportDelay without media, as the SDKs do.
	ReportsSilence bool
	// IsOffline drops the client's signalling and media.
	IsOffline bool
	// IsSignallingBlocked drops only its signalling.
	IsSignallingBlocked bool
	// IgnoresOwner makes it answer only the checks of standbys, whichever node is the owner.
	IgnoresOwner bool
	// MediaLoss is the share of packets that are lost between the client and each node.
	MediaLoss float64
	// ReportedRoundTrip is the round trip in the replica of the client's session. It delays nothing.
	ReportedRoundTrip time.Duration
	// OnlyGateway, if it is set, takes every further connection of the client.
	OnlyGateway *Process
	// BytesPerSecond is that of the client's later connections.
	BytesPerSecond int
	// UplinkDelay is the additional delay of its data messages.
	UplinkDelay time.Duration
	// SendsFirstPending sets Data.FirstPending.
	SendsFirstPending bool
	// OmitsApplied makes it a client that predates protocol.Applied.
	OmitsApplied bool
	// IgnoresRoster is that of its Socket. It makes a large room with media affordable.
	IgnoresRoster bool
	// IgnoresRanges makes it a client that predates RosterChanges.Range, and sends Sync at a gap.
	IgnoresRanges bool
	// ExpectsOtherRights allows a Joined whose rights differ from those of Claims.
	ExpectsOtherRights bool

	MemberID      protocol.MemberID
	ResumeToken   string
	RosterVersion uint64
	Members       []protocol.Member
	Rights        protocol.Rights
	RoomState     protocol.RoomState
	Audience      protocol.Audience
	Reactions     []protocol.Reactions
	// WriteDelay is that of a recorder's disk.
	WriteDelay time.Duration
	// RecorderStatus is the latest, or nil.
	RecorderStatus *protocol.RecorderStatus
	// Changes holds the roster changes applied, and Data the messages received.
	Changes []protocol.RosterChange
	Data    []protocol.Data
	Errors  []protocol.Error
	// CommandResults holds the first result of each command, by its Sequence.
	CommandResults map[uint32]protocol.CommandResult
	// Speakers is the latest list received.
	Speakers protocol.Speakers
	// DataVersions holds the RosterVersion at which each of Data arrived.
	DataVersions []uint64
	// DataGaps holds the length of Data at each DataGap.
	DataGaps []int
	// Resets holds each Joined with IsReset.
	Resets []protocol.Joined
	// DataRefusals answer the messages of Send that have AcceptsRefusal.
	DataRefusals []protocol.DataRefusal
	// ReceivedBytes sums the sizes of all signalling messages.
	ReceivedBytes int
	// AckVersion is that of the latest Ack.
	AckVersion uint64
	// IsProvisional is from the latest Joined.
	IsProvisional bool
	// HasLeft means that the server has acknowledged a leave or reported one.
	HasLeft bool
	// SessionCount counts the media sessions; more than one is a rejoin.
	SessionCount int
	// JoinTime is when Joined first arrived, and RejoinTime when Rejoin last did.
	JoinTime, RejoinTime eventloop.Time

	cluster      *Cluster
	socket       *Socket
	gatewayIndex int
	isAttached   bool
	// pending holds the requests that are repeated after each Joined.
	pending                      []protocol.ClientMessage
	updateSequence, dataSequence uint32
	commandSequence              uint32
	dataIndex, joinedVersion     uint64
	heardTime, retryTime         eventloop.Time

	offer     protocol.Offer
	answer    *protocol.Answer
	epoch     profile.Epoch
	mediaNode *Process
	mediaTime eventloop.Time
}

// NewClient returns a client with all rights that connects at Start.
func (c *Cluster) NewClient(room string) *Client {
	c.clientCount++
	identity := fmt.Sprintf("user-%d", c.clientCount)
	return &Client{
		cluster: c, gatewayIndex: c.clientCount,
		Claims: protocol.AccessClaims{Room: room, Identity: identity, Rights: protocol.Rights{CanPublish: true, CanSubscribe: true, CanSendData: true}},
		Join:   protocol.Join{RequestID: "request-" + identity, VideoSlots: 1, Publishing: protocol.Publishing{Microphone: true, Camera: true}},
	}
}

// StartRoom joins count clients to room, and waits until all are protected.
func (c *Cluster) StartRoom(room string, count int) (clients []*Client) {
	c.t.Helper()
	for range count {
		clients = append(clients, c.NewClient(room).Start())
	}
	c.WaitUntilProtected(2*time.Second, room, count)
	c.Loop.RunFor(200 * time.Millisecond)
	return clients
}

// SignToken returns an access token for claims.
func (c *Cluster) SignToken(claims protocol.AccessClaims) string {
	token, err := c.Keyring.SignAccessTokenAt(claims, c.Loop.Now().ToStandard(), c.Loop.Now().Add(TokenLifetime).ToStandard())
	if err != nil {
		c.t.Fatal(err)
	}
	return token
}

// Start connects the client, and keeps it connected until it has left.
func (c *Client) Start() *Client {
	c.Join.Token = cmp.Or(c.AccessToken, c.cluster.SignToken(c.Claims))
	c.connect()
	c.cluster.Loop.RunEvery(clientTickInterval, c.runTick)
	return c
}

// GetMediaNode returns the node from which the client is receiving media, or nil.
func (c *Client) GetMediaNode() *Process {
	if c.cluster.Loop.Now().Sub(c.mediaTime) > mediaRoundTrip {
		return nil
	}
	return c.mediaNode
}

// GetSessionID returns that of the latest offer that the client has accepted.
func (c *Client) GetSessionID() uint64 { return c.offer.SessionID }

// GetGeneration returns that of the latest offer that the client has accepted.
func (c *Client) GetGeneration() uint32 { return c.offer.Generation }

// GetGateway returns the gateway that the client dialled last.
func (c *Client) GetGateway() *Process {
	return cmp.Or(c.OnlyGateway, c.cluster.Gateways[c.gatewayIndex%len(c.cluster.Gateways)])
}

// Disconnect closes the client's connection. It connects again unless it is offline.
func (c *Client) Disconnect() { c.socket.Close() }

// IsAttached reports whether Joined has arrived on a connection that is still open.
func (c *Client) IsAttached() bool { return c.isAttached && !c.socket.IsClosed }

// IsConfirmed is IsAttached, except that a provisional Joined does not count.
func (c *Client) IsConfirmed() bool { return c.IsAttached() && !c.IsProvisional }

// GetPendingCount returns the number of unacknowledged requests.
func (c *Client) GetPendingCount() int { return len(c.pending) }

// Publish requests an update without RequestVersions.
func (c *Client) Publish(publishing protocol.Publishing) { c.PublishWithVersions(publishing, nil) }

// PublishWithVersions requests an update.
func (c *Client) PublishWithVersions(publishing protocol.Publishing, versions *protocol.SourceVersions) {
	c.updateSequence++
	c.sendRequest(protocol.ClientMessage{Update: &protocol.Update{Sequence: c.updateSequence, Publishing: publishing, RequestVersions: versions}})
}

// SendData sends a data message.
func (c *Client) SendData(text string, to ...protocol.MemberID) {
	c.dataSequence++
	c.sendRequest(protocol.ClientMessage{Data: &protocol.Data{Sequence: c.dataSequence, Text: text, To: to}})
}

// SendUnreliableData sends an unreliable data message, if the client is attached.
func (c *Client) SendUnreliableData(text string, to ...protocol.MemberID) {
	if c.IsAttached() && !c.hasNoSignalling() {
		c.socket.Send(protocol.ClientMessage{Data: &protocol.Data{Text: text, To: to, IsUnreliable: true}})
	}
}

// RequestRejoin asks for a new session, as an SDK does when its session fails to connect.
func (c *Client) RequestRejoin() {
	c.Send(protocol.ClientMessage{Rejoin: &protocol.Rejoin{SessionID: c.offer.SessionID}})
}

// Leave requests a leave.
func (c *Client) Leave() { c.sendRequest(protocol.ClientMessage{Leave: &protocol.Leave{}}) }

// Send sends message once, if the client is attached.
func (c *Client) Send(message protocol.ClientMessage) {
	if c.isAttached && c.hasNoSignalling() {
		// A connection cannot lose a message and go on, however short the outage is.
		c.socket.IsClosed = true
	}
	if !c.IsAttached() || message.Command != nil && c.IsProvisional {
		return
	}
	if message.Data != nil && c.SendsFirstPending {
		first := slices.IndexFunc(c.pending, func(m protocol.ClientMessage) bool { return m.Data != nil })
		message.Data = new(*message.Data)
		message.Data.FirstPending = c.pending[first].Data.Sequence
	}
	if socket := c.socket; message.Data != nil && c.UplinkDelay > 0 {
		c.cluster.Loop.RunAfter(c.UplinkDelay, func() { socket.Send(message) })
	} else {
		socket.Send(message)
	}
}

func (c *Client) hasNoSignalling() bool { return c.IsOffline || c.IsSignallingBlocked }

func (c *Client) sendRequest(message protocol.ClientMessage) {
	c.pending = append(c.pending, message)
	c.Send(message)
}

func (c *Client) connect() {
	c.gatewayIndex++
	c.Join.Attempt++
	c.socket, c.isAttached, c.heardTime = c.cluster.Dial(c.GetGateway()), false, c.cluster.Loop.Now()
	c.socket.handle, c.socket.BytesPerSecond, c.socket.IgnoresRoster = c.handleMessage, c.BytesPerSecond, c.IgnoresRoster
	c.socket.receivedBytes = &c.ReceivedBytes
	if c.ResumeToken == "" {
		c.socket.Send(protocol.ClientMessage{Join: &c.Join})
		return
	}
	c.socket.Send(protocol.ClientMessage{Resume: &protocol.Resume{
		ResumeToken: c.ResumeToken, Attempt: c.Join.Attempt, RosterVersion: c.RosterVersion, SessionID: c.offer.SessionID, DataIndex: c.dataIndex,
		AcceptsBeacon: c.Join.AcceptsBeacon,
		IsMediaSilent: c.SilenceTimeout > 0 && c.epoch != 0 && c.cluster.Loop.Now().Sub(c.mediaTime) > c.SilenceTimeout,
	}})
}

func (c *Client) runTick() {
	now := c.cluster.Loop.Now()
	switch {
	case c.HasLeft || now < c.retryTime:
	case c.hasNoSignalling():
		// The gateway sees no close, and the connection does not survive the outage.
		c.socket.IsClosed = true
	case c.socket.IsClosed || !c.socket.instance.isAlive() || now.Sub(c.heardTime) > signallingTimeout:
		c.socket.IsClosed = true
		c.connect()
	case c.SilenceTimeout > 0 && c.epoch != 0 && now.Sub(c.mediaTime) > c.SilenceTimeout:
		c.socket.Send(protocol.ClientMessage{Rejoin: &protocol.Rejoin{SessionID: c.offer.SessionID}})
	case c.ReportsSilence && c.epoch != 0 && now.Sub(c.mediaTime) > silenceReportDelay:
		c.socket.Send(protocol.ClientMessage{Ping: &protocol.Ping{IsMediaSilent: true}})
	case now.Sub(c.heardTime) > time.Second/2:
		c.socket.Send(protocol.ClientMessage{Ping: &protocol.Ping{}})
	}
}

func (c *Client) handleMessage(message *protocol.ServerMessage) {
	if c.hasNoSignalling() {
		c.socket.IsClosed = true
		return
	}
	c.heardTime = c.cluster.Loop.Now()
	switch {
	case message.Joined != nil:
		c.handleJoined(message.Joined)
	case message.Roster != nil:
		c.handleRoster(message.Roster)
	case message.Heartbeat != nil && c.IgnoresRanges && message.Heartbeat.RosterVersion > c.RosterVersion:
		c.Send(protocol.ClientMessage{Sync: &protocol.Sync{RosterVersion: c.RosterVersion}})
	case message.Audience != nil:
		c.Audience = *message.Audience
	case message.Ack != nil:
		c.AckVersion = message.Ack.RosterVersion
		c.HasLeft = c.HasLeft || message.Ack.HasLeft
		c.pending = slices.DeleteFunc(c.pending, func(m protocol.ClientMessage) bool {
			return m.Update != nil && m.Update.Sequence <= message.Ack.UpdateSequence
		})
	case message.CommandResult != nil:
		c.handleCommandResult(*message.CommandResult)
	case message.Offer != nil:
		c.cluster.Loop.RunAfter(c.AnswerDelay, func() { c.handleOffer(message.Offer) })
	case message.RecorderStatus != nil:
		c.RecorderStatus = message.RecorderStatus
		c.sendApplied(c.RosterVersion)
	case message.Reactions != nil:
		c.Reactions = append(c.Reactions, *message.Reactions)
	case message.Speakers != nil:
		c.Speakers = *message.Speakers
	case message.Rejoin != nil:
		c.RejoinTime = c.heardTime
	case message.Data != nil:
		c.Data, c.dataIndex = append(c.Data, *message.Data), cmp.Or(message.Data.Index, c.dataIndex)
		c.DataVersions = append(c.DataVersions, c.RosterVersion)
		c.pending = slices.DeleteFunc(c.pending, func(m protocol.ClientMessage) bool {
			return m.Data != nil && message.Data.From == c.MemberID && m.Data.Sequence <= message.Data.Sequence
		})
	case message.DataRefusal != nil:
		c.DataRefusals = append(c.DataRefusals, *message.DataRefusal)
	case message.DataGap != nil:
		c.DataGaps, c.dataIndex = append(c.DataGaps, len(c.Data)), message.DataGap.Index
	case message.Error != nil:
		c.Errors = append(c.Errors, *message.Error)
		c.HasLeft = c.HasLeft || message.Error.Code == protocol.ErrorLeft
		if message.Error.Code == protocol.ErrorLeft {
			c.sendApplied(max(c.RosterVersion, message.Error.RosterVersion))
			c.socket.Close()
		}
		c.renewRefusedToken(message.Error)
		c.retryTime = c.heardTime.Add(time.Duration(message.Error.RetryAfterMillis) * time.Millisecond)
	}
}

func (c *Client) handleJoined(joined *protocol.Joined) {
	if c.MemberID == 0 {
		c.MemberID, c.JoinTime = joined.MemberID, c.heardTime
	}
	if joined.MemberID != c.MemberID || joined.Rights != c.Claims.Rights && !c.ExpectsOtherRights {
		c.cluster.t.Fatalf("%s is member %d with rights %v, and was told %+v", c.Claims.Identity, c.MemberID, c.Claims.Rights, joined)
	}
	if c.IsProvisional, c.isAttached = joined.IsProvisional, true; !c.IsProvisional || c.OmitsApplied {
		c.ResumeToken = joined.ResumeToken
	}
	if joined.IsReset {
		c.Resets = append(c.Resets, *joined)
	}
	if joined.Members != nil {
		c.Members, c.RosterVersion, c.RoomState = joined.Members, joined.RosterVersion, joined.RoomState
	}
	if !joined.IsProvisional {
		c.Audience = joined.Audience
	}
	if !joined.IsConfirmation {
		c.Rights = joined.Rights
	}
	for _, message := range c.pending {
		if !joined.IsConfirmation || c.OmitsApplied || message.Command != nil {
			c.Send(message)
		}
	}
	if c.joinedVersion = joined.RosterVersion; !c.IsProvisional {
		c.sendApplied(c.RosterVersion)
	}
}

func (c *Client) handleRoster(message *protocol.RosterChanges) {
	hasRange := message.Range.Through != 0 && !c.IgnoresRanges
	if hasRange && (message.Range.After > c.RosterVersion || message.Range.Through <= c.RosterVersion) {
		c.cluster.t.Fatalf("%s at roster version %d received the range %+v", c.Claims.Identity, c.RosterVersion, message.Range)
	}
	for _, change := range message.Changes {
		if c.IgnoresRanges && change.Version <= c.RosterVersion {
			continue
		}
		if c.IgnoresRanges && change.Version > c.RosterVersion+1 {
			c.Send(protocol.ClientMessage{Sync: &protocol.Sync{RosterVersion: c.RosterVersion}})
			break
		}
		if hasRange {
			c.RosterVersion = max(c.RosterVersion, change.Version-1)
		}
		c.applyChange(change)
	}
	if hasRange {
		c.RosterVersion, c.RoomState = message.Range.Through, cmp.Or(message.Room, c.RoomState)
	}
	c.acknowledgeChanges(message.Changes)
}

// acknowledgeChanges sends Applied if changes update the client's own entry, or reach the version of the latest Joined.
func (c *Client) acknowledgeChanges(changes []protocol.RosterChange) {
	if slices.ContainsFunc(changes, func(change protocol.RosterChange) bool {
		return change.Version == c.joinedVersion || change.Member.ID == c.MemberID && change.Kind == protocol.ChangeUpdate
	}) && slices.ContainsFunc(c.Members, func(member protocol.Member) bool { return member.ID == c.MemberID }) {
		c.sendApplied(c.RosterVersion)
	}
}

func (c *Client) sendApplied(rosterVersion uint64) {
	if !c.OmitsApplied {
		applied := &protocol.Applied{RosterVersion: rosterVersion, IsConfirmed: c.isAttached && !c.IsProvisional, HasLeft: c.HasLeft}
		applied.WriteDelayMillis = uint32(c.WriteDelay.Milliseconds())
		c.socket.Send(protocol.ClientMessage{Applied: applied})
	}
}

func (c *Client) applyChange(change protocol.RosterChange) {
	if change.Version != c.RosterVersion+1 {
		c.cluster.t.Fatalf("%s at roster version %d received version %d", c.Claims.Identity, c.RosterVersion, change.Version)
	}
	c.RosterVersion, c.Changes = change.Version, append(c.Changes, change)
	c.RoomState = cmp.Or(change.Room, c.RoomState)
	if change.Kind == protocol.ChangeJoin {
		// An admission or promotion lists a member that has joined earlier.
		index, _ := slices.BinarySearchFunc(c.Members, change.Member.ID, func(member protocol.Member, id protocol.MemberID) int { return cmp.Compare(member.ID, id) })
		c.Members = slices.Insert(c.Members, index, change.Member)
		return
	}
	index := slices.IndexFunc(c.Members, func(member protocol.Member) bool { return member.ID == change.Member.ID })
	if c.Members[index] = change.Member; change.Kind == protocol.ChangeLeave {
		c.Members = slices.Delete(c.Members, index, index+1)
	}
}

func (c *Client) handleOffer(offer *protocol.Offer) {
	if offer.SessionID > c.offer.SessionID {
		c.SessionCount++
		c.offer, c.epoch = protocol.Offer{SessionID: offer.SessionID}, 0
	}
	if offer.SessionID == c.offer.SessionID && offer.Generation > c.offer.Generation {
		parsed, err := sdp.ParseOffer(offer.SDP)
		if offer.IsFragment {
			parsed.Transport, err = sdp.ParseCredentials(offer.SDP)
		}
		if err != nil {
			c.cluster.t.Fatal(err)
		}
		c.offer, c.cluster.clientsByUsername[parsed.Username] = *offer, c
		transport := sdp.Transport{Username: fmt.Sprintf("client%d", offer.Generation), Password: parsed.Password, Fingerprint: fingerprint}
		c.answer = &protocol.Answer{SessionID: offer.SessionID, Generation: offer.Generation, SDP: sdp.BuildFragment(transport, nil)}
		if !offer.IsFragment {
			c.answer.SDP = sdp.BuildAnswer(sdp.Answer{Transport: transport}, parsed.VideoSlots)
		}
	}
	c.Send(protocol.ClientMessage{Answer: c.answer})
}

// canReach reports whether the client answers the checks of the node that holds key.
func (c *Client) canReach(key mediaplane.SessionKey) bool {
	epoch := uint32(key.Room.Epoch)
	isListed := epoch == c.offer.Epoch || c.offer.Standby != nil && epoch == c.offer.Standby.Epoch ||
		c.offer.SecondStandby != nil && epoch == c.offer.SecondStandby.Epoch
	return isListed && key.SessionID == c.offer.SessionID && !c.IsOffline && !c.HasLeft
}

// receiveMedia follows the highest epoch, as a client follows nominations.
func (c *Client) receiveMedia(node *Process, epoch profile.Epoch) bool {
	if epoch < c.epoch {
		return false
	}
	c.epoch, c.mediaNode, c.mediaTime = epoch, node, c.cluster.Loop.Now()
	return true
}
