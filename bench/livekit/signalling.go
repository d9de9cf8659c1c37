package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/url"
	"time"

	"github.com/coder/websocket"
	"github.com/golang-jwt/jwt/v5"
	"github.com/livekit/protocol/livekit"
	"google.golang.org/protobuf/proto"

	"github.com/curvato/steadycall/internal/testbed/scenario"
)

const (
	protocolVersion = 16
	maxMessageBytes = 16 << 20
	// requestQueueLength exceeds what a client sends in any burst.
	requestQueueLength = 256
)

// server says how to reach a running LiveKit server.
type server struct {
	url, apiKey, apiSecret string
	// roomPrefix separates the rooms of consecutive runs.
	roomPrefix string
}

// buildJoinURL asks for one peer connection, explicit subscriptions and pausable tracks.
func (s *server) buildJoinURL(member *scenario.Participant) (string, error) {
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
		"iss": s.apiKey, "sub": member.Identity, "exp": time.Now().Add(time.Hour).Unix(),
		"video": map[string]any{"room": s.roomPrefix + member.Room.Name, "roomJoin": true},
	}).SignedString([]byte(s.apiSecret))
	if err != nil {
		return "", err
	}
	request, err := proto.Marshal(&livekit.JoinRequest{
		ClientInfo:         &livekit.ClientInfo{Sdk: livekit.ClientInfo_JS, Protocol: protocolVersion, Version: "2.16.0", Browser: "Chrome"},
		ConnectionSettings: &livekit.ConnectionSettings{AdaptiveStream: true, SubscriberAllowPause: new(true)},
	})
	if err != nil {
		return "", err
	}
	wrapped, err := proto.Marshal(&livekit.WrappedJoinRequest{JoinRequest: request})
	query := url.Values{"access_token": {token}, "join_request": {base64.URLEncoding.EncodeToString(wrapped)}}
	return s.url + "/rtc/v1?" + query.Encode(), err
}

// runSignalling writes requests and passes each response to handle, until ctx ends or the connection fails.
func (s *server) runSignalling(ctx context.Context, member *scenario.Participant, requests <-chan *livekit.SignalRequest, handle func(*livekit.SignalResponse)) error {
	joinURL, err := s.buildJoinURL(member)
	if err != nil {
		return err
	}
	socket, response, err := websocket.Dial(ctx, joinURL, nil)
	if response == nil {
		return fmt.Errorf("no answer from %s", s.url) // The error would quote the token.
	} else if err != nil {
		return err
	}
	defer socket.CloseNow()
	socket.SetReadLimit(maxMessageBytes)
	go func() {
		for request := range requests {
			if encoded, err := proto.Marshal(request); err == nil {
				_ = socket.Write(ctx, websocket.MessageBinary, encoded) // The reader sees the same failure.
			}
		}
	}()
	for {
		_, encoded, err := socket.Read(ctx)
		if err != nil {
			return err
		}
		message := &livekit.SignalResponse{}
		if err := proto.Unmarshal(encoded, message); err != nil {
			return err
		}
		handle(message)
	}
}
