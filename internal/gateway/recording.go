package gateway

import (
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/protocol"
)

// recorderTokenLifetime covers one join, and the skew between the gateways' clocks.
const recorderTokenLifetime = 5 * time.Minute

// ListRecordingRequests asks every node that is up for the rooms that need a recorder. It does not read the store.
func (g *Gateway) ListRecordingRequests(done func([]protocol.RecordingRequest, *protocol.Error)) {
	var rooms []string
	hasAnswer := false
	issueTime := g.loop.GetWallTime().ToStandard()
	g.queryNodes(wire.AdminRequest{Action: wire.AdminListRecordingRequests}, func(reply wire.AdminReply) {
		rooms, hasAnswer = append(rooms, reply.Rooms...), hasAnswer || reply.Error == nil
	}, func(silentNodes []string, err *protocol.Error) {
		if err == nil && !hasAnswer && len(silentNodes) > 0 {
			err = newUnavailable("no forwarding node answers this gateway")
		}
		slices.Sort(rooms)
		requests := []protocol.RecordingRequest{}
		for _, room := range slices.Compact(rooms) {
			claims := protocol.AccessClaims{
				Room: room, Identity: protocol.RecorderIdentity, Name: "Recorder", IsRecorder: true, Rights: protocol.Rights{CanSubscribe: true},
			}
			// The room's name has passed the same validation in its members' tokens.
			token, _ := g.config.Keyring.SignAccessTokenAt(claims, issueTime, issueTime.Add(recorderTokenLifetime))
			requests = append(requests, protocol.RecordingRequest{Room: room, Token: token})
		}
		done(requests, err)
	})
}
