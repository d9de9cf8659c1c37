package workload

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/protocol"
	"github.com/curvato/steadycall/test/blackbox/record"
)

const (
	frameDuration = 20 * time.Millisecond
	// opusHeader declares one frame of frameDuration. The send time follows it.
	opusHeader = 0x78
	// audioEventInterval thins out the recorded frames of each speaker.
	audioEventInterval = 100 * time.Millisecond
)

// mediaClient is a member with the Go SDK, which is part of the product. It talks all the time, and its events enter
// the record as if they were messages.
type mediaClient struct {
	session
	call *client.Room

	mutex       sync.Mutex
	isOffline   bool
	sockets     []net.Conn
	memberID    uint32
	latestHeard map[uint32]time.Duration
}

// joinWithMedia returns nil if the join is refused or times out.
func (w *Workload) joinWithMedia(room, identity string) *mediaClient {
	c := &mediaClient{session: w.createSession(room, identity), latestHeard: map[uint32]time.Duration{}}
	token := c.issueToken()
	options := client.Options{
		Token: token.text, Publishing: protocol.Publishing{Microphone: true},
		HTTPClient:  &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: c.dialSocket}},
		HandleEvent: c.handleEvent, HandleAudioFrame: c.handleAudioFrame,
	}
	for _, gateway := range w.cluster.Gateways {
		options.URLs = append(options.URLs, "http://"+gateway.GetSignallingAddress())
	}
	c.addEvent(record.Event{TokenTime: token.issueTime, Sent: &record.ClientMessage{Join: &record.Join{}}})
	ctx, cancel := context.WithTimeout(context.Background(), answerTimeout)
	defer cancel()
	var err error
	if c.call, err = client.Connect(ctx, options); err != nil {
		if _, isRefusal := errors.AsType[*protocol.Error](err); !isRefusal {
			c.addEvent(record.Event{Failure: fmt.Sprint("Connect: ", err)})
		}
		c.addEvent(record.Event{IsAbandoned: true})
		return nil
	}
	go c.sendAudio()
	return c
}

func (c *mediaClient) dialSocket(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sockets = append(c.sockets, socket); c.isOffline {
		socket.Close()
	}
	return socket, nil
}

// setOffline blocks the signalling. The media goes on, so only a node can enforce a mute or removal meanwhile.
func (c *mediaClient) setOffline(isOffline bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isOffline = isOffline; isOffline {
		for _, socket := range c.sockets {
			socket.Close()
		}
		c.sockets = nil
	}
}

func (c *mediaClient) hasEnded() bool { return isClosed(c.call.Done()) }

func (c *mediaClient) sendAudio() {
	ticker := time.NewTicker(frameDuration)
	defer ticker.Stop()
	for ; !c.hasEnded(); <-ticker.C {
		payload := binary.BigEndian.AppendUint64([]byte{opusHeader}, uint64(c.recorder.ReadClock()))
		_ = c.call.SendAudio(client.AudioFrame{Data: payload, Level: 20, IsVoice: true}) // It fails after the end.
	}
}

func (c *mediaClient) sendChat() {
	// The event comes first, as the record requires. A message that the SDK refuses counts as lost in transit.
	text := c.createText()
	c.addEvent(record.Event{Sent: &record.ClientMessage{Data: &record.Data{Text: text}}})
	_ = c.call.SendData("", text)
}

func (c *mediaClient) leaveRoom() {
	if c.hasEnded() {
		return
	}
	c.addEvent(record.Event{Sent: &record.ClientMessage{Leave: &record.Leave{}}})
	ctx, cancel := context.WithTimeout(context.Background(), answerTimeout)
	defer cancel()
	if err := c.call.Leave(ctx); ctx.Err() != nil {
		c.addEvent(record.Event{Failure: fmt.Sprint("Leave: ", err)})
	}
}

func (c *mediaClient) handleAudioFrame(_ *client.Room, frame *client.ReceivedAudio) {
	if len(frame.Data) != 9 {
		c.addEvent(record.Event{Failure: fmt.Sprintf("an audio frame has %d bytes, expected 9", len(frame.Data))})
		return
	}
	sendTime := time.Duration(binary.BigEndian.Uint64(frame.Data[1:]))
	audio := record.Audio{Speaker: uint32(frame.MemberID), SendTime: sendTime}
	if audio.SendTime >= c.latestHeard[audio.Speaker]+audioEventInterval {
		c.latestHeard[audio.Speaker] = audio.SendTime
		c.addEvent(record.Event{Audio: &audio})
	}
}

func (c *mediaClient) handleEvent(_ *client.Room, event client.Event) {
	var message record.ServerMessage
	switch event := event.(type) {
	case client.Joined:
		c.memberID = uint32(event.MemberID)
		message.Joined = &record.Joined{MemberID: c.memberID, RosterVersion: event.RosterVersion}
		convertValue(event.Members, &message.Joined.Members)
	case client.RosterReplaced:
		message.Joined = &record.Joined{MemberID: c.memberID, RosterVersion: event.RosterVersion, IsProvisional: true}
		convertValue(event.Members, &message.Joined.Members)
	case client.RosterChanged:
		message.Roster = &record.Roster{Changes: make([]record.Change, 1)}
		convertValue(event.Change, &message.Roster.Changes[0])
	case client.DataReceived:
		convertValue(event.Data, &message.Data)
	case client.DataLost:
		message.DataGap = &record.DataGap{}
	case client.Refused:
		convertValue(event.Error, &message.Error)
	default:
		return
	}
	c.addEvent(record.Event{Received: &message})
}

func convertValue(source, destination any) {
	text, err := json.Marshal(source)
	if err == nil {
		err = json.Unmarshal(text, destination)
	}
	if err != nil {
		panic(err)
	}
}
