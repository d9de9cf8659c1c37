package moderation_test

import (
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/testbed/sim/controltest"
	"github.com/curvato/steadycall/protocol"
)

// Each line of text is a message of a host. The guest must keep the store's roster, unless it is removed.
func FuzzHostMessages(f *testing.F) {
	for _, seed := range []string{
		`{"command":{"sequence":1,"action":"set-attributes","identity":"user-1","attributes":{"a":"\u0000"}}}
{"command":{"sequence":2,"action":"set-room-attributes","attributes":{"a":[1]}}}
{"command":{"sequence":3,"action":"raise-hand"}}`,
		`{"command":{"sequence":1,"action":"demote","identity":"user-1","rights":{"publish":true,"data":true}}}
{"command":{"sequence":4294967295,"action":"block-all","sources":{"screen":true}}}
{"command":{"sequence":2,"action":"promote","identity":"user-2","rights":{"host":true}}}`,
		`{"command":{"sequence":1,"action":"lock"}}
{"command":{"sequence":1,"action":"admit-all"}}
{"command":{"sequence":2,"action":"end","revoke":true}}`,
		`{"reaction":{"kind":"👏"}}
{"ping":{"playback":{"videoMs":4000000000,"stalledMs":1,"audioMs":0,"concealedMs":9}}}
{"leave":{}}`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		c := controltest.New(t, controltest.Options{NodeCount: 2, GatewayCount: 1})
		guest := c.StartRoom(room, 1)[0]
		guest.ExpectsOtherRights = true
		host := c.NewClient(room)
		host.Claims.Rights.IsHost = true
		host.Join.Token = c.SignToken(host.Claims)
		socket := c.Dial(c.Gateways[0])
		socket.Send(protocol.ClientMessage{Join: &host.Join})
		c.Loop.RunFor(50 * time.Millisecond)
		for line := range strings.Lines(text) {
			socket.SendText(line)
		}
		c.Loop.RunFor(500 * time.Millisecond)
		if !guest.HasLeft {
			c.CheckRosters(guest)
		}
	})
}
