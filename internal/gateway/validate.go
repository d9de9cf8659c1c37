package gateway

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/curvato/steadycall/protocol"
)

// parseMessage decodes one client message and checks it against the limits.
// Unknown fields are ignored, so that a newer client can use an older gateway.
func parseMessage(text []byte) (protocol.ClientMessage, *protocol.Error) {
	var message protocol.ClientMessage
	if len(text) > protocol.MaxMessageBytes {
		return message, &protocol.Error{
			Code: protocol.ErrorTooLarge, IsFatal: true,
			Message: fmt.Sprintf("message exceeds the limit of %d bytes", protocol.MaxMessageBytes),
		}
	}
	if err := json.Unmarshal(text, &message); err != nil {
		return protocol.ClientMessage{}, newBadRequest("message is not a valid JSON request: %v", err)
	}
	if count := countRequests(&message); count != 1 {
		return protocol.ClientMessage{}, newBadRequest("message has %d known keys, expected exactly 1 of "+
			"join, resume, answer, rejoin, update, subscribe, data, command, reaction, sync, applied, leave and ping", count)
	}
	switch {
	case message.Join != nil:
		return message, validateJoin(message.Join)
	case message.Subscribe != nil:
		return message, message.Subscribe.Validate()
	case message.Ping != nil && message.Ping.Playback != nil:
		return message, message.Ping.Playback.Validate()
	case message.Data != nil:
		return message, validateData(message.Data)
	case message.Leave != nil:
		return message, validateLeave(message.Leave)
	case message.Reaction != nil:
		return message, message.Reaction.Validate()
	}
	return message, nil
}

func countRequests(m *protocol.ClientMessage) (count int) {
	for _, isPresent := range [...]bool{
		m.Join != nil, m.Resume != nil, m.Answer != nil, m.Rejoin != nil, m.Update != nil,
		m.Subscribe != nil, m.Data != nil, m.Command != nil, m.Reaction != nil, m.Sync != nil, m.Applied != nil, m.Leave != nil, m.Ping != nil,
	} {
		if isPresent {
			count++
		}
	}
	return count
}

func validateJoin(join *protocol.Join) *protocol.Error {
	if join.RequestID == "" {
		return newBadRequest("join.requestId is empty")
	}
	if join.VideoSlots < 0 || join.VideoSlots > protocol.MaxVideoSlots {
		return newBadRequest("join.videoSlots is %d, expected 0 to %d", join.VideoSlots, protocol.MaxVideoSlots)
	}
	return cmp.Or(
		checkSize("join.requestId", len(join.RequestID), protocol.MaxNameBytes, "bytes"),
		checkSize("join.name", len(join.Name), protocol.MaxNameBytes, "bytes"))
}

func validateLeave(leave *protocol.Leave) *protocol.Error {
	if len(leave.Commands) > 0 && leave.ResumeToken == "" {
		return newBadRequest("leave.commands needs leave.resumeToken")
	}
	return checkSize("leave.commands", len(leave.Commands), protocol.MaxPendingCommands, "commands")
}

func validateData(data *protocol.Data) *protocol.Error {
	maxTextBytes := protocol.MaxDataBytes
	if data.IsUnreliable {
		maxTextBytes = protocol.MaxUnreliableDataBytes
	} else if data.Sequence == 0 {
		return newBadRequest("data.sequence is 0, expected a count from 1")
	}
	return cmp.Or(
		checkSize("data.text", len(data.Text), maxTextBytes, "bytes"),
		checkSize("data.topic", len(data.Topic), protocol.MaxNameBytes, "bytes"),
		checkSize("data.to", len(data.To), protocol.MaxRecipientCount, "members"))
}

func checkSize(field string, size, limit int, unit string) *protocol.Error {
	if size <= limit {
		return nil
	}
	return &protocol.Error{Code: protocol.ErrorTooLarge, Message: fmt.Sprintf("%s has %d %s, the limit is %d", field, size, unit, limit)}
}

func newBadRequest(format string, arguments ...any) *protocol.Error {
	return &protocol.Error{Code: protocol.ErrorBadRequest, Message: fmt.Sprintf(format, arguments...)}
}
