package process

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/protocol"
)

var microphone = protocol.Publishing{Microphone: true}

func expectRefusal(t *testing.T, expected protocol.ErrorCode, err error) {
	t.Helper()
	if refusal, _ := errors.AsType[*protocol.Error](err); refusal == nil || refusal.Code != expected {
		t.Errorf("expected a refusal with code %s, actual %v", expected, err)
	}
}

func TestHostAndOperatorChangeMembers(t *testing.T) {
	fixture, ctx := startCallFixture(t, nil), t.Context()
	ada, bob := fixture.joinRoom("standup", "ada"), fixture.joinRoom("standup", "bob")
	waitForBob := func(description string, condition func(protocol.Member) bool) {
		t.Helper()
		waitUntil(t, description, func() bool { return condition(ada.GetMembers()[1]) })
	}
	expectRefusal(t, protocol.ErrorForbidden, ada.MuteAll(ctx, microphone))
	expectCommandFailure(t, `rights has "boss"`, fixture.getAdminArguments("promote", "standup", "ada", "boss")...)
	fixture.runAdmin("promote", "standup", "ada", "host")
	fixture.runAdmin("mute-all", "standup", "microphone,camera")
	waitForBob("a mute", func(member protocol.Member) bool { return !member.Publishing.Microphone })
	requireNoError(t, bob.RaiseHand(ctx))
	waitForBob("a raised hand", func(member protocol.Member) bool { return member.RaisedHandVersion != 0 })
	fixture.runAdmin("lower-hand", "standup", "bob")
	fixture.runAdmin("demote", "standup", "bob", "subscribe")
	requireNoError(t, ada.DemoteMember(ctx, bob.GetMemberID(), protocol.Rights{CanPublish: true}))
	requireNoError(t, ada.PromoteMember(ctx, bob.GetMemberID(), protocol.Rights{CanSendData: true}))
	waitForBob("a lowered hand and only the data right", func(member protocol.Member) bool {
		return member.RaisedHandVersion == 0 && member.Rights == protocol.Rights{CanSendData: true}
	})

	earlierToken := signRoomToken(t, fixture.Cluster, "bob", time.Hour)
	requireNoError(t, ada.RemoveMember(ctx, bob.GetMemberID()))
	expectLeave(t, bob, protocol.LeaveRemoved)
	findOwner(t, fixture.Cluster).Kill()
	_, err := client.Connect(ctx, client.Options{URLs: fixture.GatewayURLs, Token: earlierToken})
	expectRefusal(t, protocol.ErrorForbidden, err)
	fixture.joinRoom("standup", "bob")
}

// BenchmarkMuteAll times a host's request until it is acknowledged and each of 300
// members has seen its own mute. The members have media sessions, and send no frames.
func BenchmarkMuteAll(b *testing.B) {
	const memberCount = 300
	cluster := startCluster(b, devcluster.Options{StoreCount: 3, GatewayCount: 2, SFUCount: 3})
	var remaining sync.WaitGroup
	remaining.Add(1 + memberCount)
	var rooms []*client.Room
	for index := range 1 + memberCount {
		token, err := cluster.Keyring.SignAccessToken(protocol.AccessClaims{
			Room: "all-hands", Identity: fmt.Sprint(index), SizeHint: memberCount,
			Rights: protocol.Rights{CanPublish: true, CanSubscribe: true, IsHost: index == 0},
		}, time.Now().Add(time.Hour))
		requireNoError(b, err)
		var ownID protocol.MemberID
		reportProtection := sync.OnceFunc(remaining.Done)
		room, err := client.Connect(b.Context(), client.Options{
			URLs: cluster.GatewayURLs, Token: token,
			HandleEvent: func(_ *client.Room, event client.Event) {
				switch event := event.(type) {
				case client.Joined:
					ownID = event.MemberID
				case client.ProtectionChanged:
					reportProtection()
				case client.PublishingChanged:
					if event.MemberID == ownID {
						remaining.Done()
					}
				}
			},
		})
		requireNoError(b, err)
		b.Cleanup(room.Close)
		rooms = append(rooms, room)
	}
	remaining.Wait()
	var durations []time.Duration
	for b.Loop() {
		b.StopTimer()
		remaining.Add(memberCount)
		for _, room := range rooms[1:] {
			requireNoError(b, room.SetPublishing(microphone))
		}
		remaining.Wait()
		// The members stay within the gateway's rate limit.
		time.Sleep(time.Second)
		remaining.Add(memberCount)
		b.StartTimer()
		startTime := time.Now()
		requireNoError(b, rooms[0].MuteAll(b.Context(), microphone))
		remaining.Wait()
		durations = append(durations, time.Since(startTime))
	}
	b.ReportMetric(float64(slices.Max(durations).Milliseconds()), "max-ms")
}
