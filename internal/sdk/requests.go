package sdk

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// maxPendingData bounds the memory of data messages that await their echo.
const maxPendingData = 1024

// ErrDataBacklog is returned by SendData while too many messages are unacknowledged.
var ErrDataBacklog = fmt.Errorf("%d data messages are unacknowledged", maxPendingData)

// requests holds what the client must repeat after each Joined.
type requests struct {
	joinID         string
	isLeaving      bool
	subscription   *protocol.Subscription
	updateSequence uint32
	pendingUpdate  *protocol.Update
	dataSequence   uint32
	pendingData    []*protocol.Data
	// lastDataSequences discards what a sender repeats to a new owner.
	lastDataSequences map[protocol.MemberID]uint32
}

// SetPublishing declares which sources are on. Acknowledged follows the commit.
func (c *Client) SetPublishing(publishing protocol.Publishing) {
	if c.isClosed || c.requests.isLeaving {
		return
	}
	c.publishing = publishing
	if sender := c.getSender(); sender != nil {
		sender.SetPublishing(publishing)
	}
	c.requests.updateSequence++
	update := &protocol.Update{Sequence: c.requests.updateSequence, Publishing: publishing}
	c.requests.pendingUpdate = update
	c.signalling.send(&protocol.ClientMessage{Update: update})
	c.emit(UpdateRequested{Update: *update})
}

// SetSubscription replaces the tiles that the client shows. It keeps subscription.Tiles.
func (c *Client) SetSubscription(subscription protocol.Subscription) {
	c.requests.subscription = &subscription
	c.signalling.send(&protocol.ClientMessage{Subscribe: &subscription})
}

// SendData sends text once and in order to the recipients, or to every member if there are none.
func (c *Client) SendData(topic, text string, recipients []protocol.MemberID) error {
	data := &protocol.Data{Sequence: c.requests.dataSequence + 1, To: slices.Clone(recipients), Topic: topic, Text: text}
	if err := c.validateData(data); err != nil {
		return err
	}
	c.requests.dataSequence++
	c.requests.pendingData = append(c.requests.pendingData, data)
	c.signalling.send(&protocol.ClientMessage{Data: data})
	return nil
}

// validateData refuses what the server would refuse, since a message that is
// never echoed would block those after it.
func (c *Client) validateData(data *protocol.Data) error {
	switch {
	case c.isClosed || c.requests.isLeaving:
		return ErrClosed
	case !c.rights.CanSendData:
		return errors.New("sending data requires a completed join with the data right")
	case len(data.Text) > protocol.MaxDataBytes:
		return fmt.Errorf("text has %d bytes, the limit is %d", len(data.Text), protocol.MaxDataBytes)
	case len(data.Topic) > protocol.MaxNameBytes:
		return fmt.Errorf("topic has %d bytes, the limit is %d", len(data.Topic), protocol.MaxNameBytes)
	case len(c.requests.pendingData) >= maxPendingData:
		return ErrDataBacklog
	}
	encoded, err := json.Marshal(protocol.ClientMessage{Data: data})
	if len(encoded) > protocol.MaxMessageBytes {
		return fmt.Errorf("the message has %d bytes as JSON, the limit is %d", len(encoded), protocol.MaxMessageBytes)
	}
	return err
}

func (c *Client) repeatRequests() {
	if c.requests.isLeaving {
		c.repeatData()
		c.signalling.send(&protocol.ClientMessage{Leave: &protocol.Leave{}})
		return
	}
	if c.requests.subscription != nil {
		c.signalling.send(&protocol.ClientMessage{Subscribe: c.requests.subscription})
	}
	if c.requests.pendingUpdate != nil {
		c.signalling.send(&protocol.ClientMessage{Update: c.requests.pendingUpdate})
	}
	c.repeatData()
}

func (c *Client) repeatData() {
	for _, data := range c.requests.pendingData {
		c.signalling.send(&protocol.ClientMessage{Data: data})
	}
}

func (c *Client) handleAck(ack protocol.Ack) {
	if pending := c.requests.pendingUpdate; pending != nil && ack.UpdateSequence >= pending.Sequence {
		c.requests.pendingUpdate = nil
	}
	c.emit(Acknowledged{Ack: ack})
	if ack.HasLeft {
		c.Close()
	}
}

func (c *Client) handleData(data protocol.Data) {
	requests := &c.requests
	if data.From == c.memberID {
		requests.pendingData = slices.DeleteFunc(requests.pendingData, func(pending *protocol.Data) bool {
			return pending.Sequence <= data.Sequence
		})
		return
	}
	if data.Sequence <= requests.lastDataSequences[data.From] {
		return
	}
	if requests.lastDataSequences == nil {
		requests.lastDataSequences = map[protocol.MemberID]uint32{}
	}
	requests.lastDataSequences[data.From] = data.Sequence
	c.emit(DataReceived{Data: data})
}
