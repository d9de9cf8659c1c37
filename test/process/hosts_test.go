package process

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/protocol"
)

func connectHost(t testing.TB, cluster *devcluster.Cluster) *client.Room {
	claims := protocol.AccessClaims{Room: "standup", Identity: "host", Rights: protocol.Rights{IsHost: true}}
	token, err := cluster.Keyring.SignAccessToken(claims, time.Now().Add(time.Hour))
	requireNoError(t, err)
	host, err := client.Connect(t.Context(), client.Options{URLs: cluster.GatewayURLs, Token: token})
	requireNoError(t, err)
	t.Cleanup(host.Close)
	return host
}

func TestHostRunsAMeetingThroughTheGoSDK(t *testing.T) {
	cluster, ada, bob := startCall(t)
	host, ctx := connectHost(t, cluster), t.Context()
	waitForSources := func(expected ...protocol.Publishing) {
		t.Helper()
		waitUntil(t, "the expected sources", func() bool {
			return slices.EqualFunc(bob.GetMembers()[:2], expected, func(member protocol.Member, sources protocol.Publishing) bool {
				return member.Publishing == sources
			})
		})
	}
	requireEnforced := func(enforcement protocol.Enforcement, err error) {
		t.Helper()
		if err != nil || !enforcement.IsEnforced {
			t.Fatalf("the result is %+v with error %v, expected it to be enforced", enforcement, err)
		}
	}
	microphone, camera := protocol.Publishing{Microphone: true}, protocol.Publishing{Camera: true}
	if refusal, isRefused := errors.AsType[*protocol.Error](bob.EndRoom(ctx)); !isRefused || refusal.Code != protocol.ErrorForbidden {
		t.Fatalf("the refusal of a guest's EndRoom is %v, expected %s", refusal, protocol.ErrorForbidden)
	}
	requireEnforced(host.MuteMember(ctx, "ada", camera))
	waitForSources(microphone, microphone.Union(camera))

	var enforcement wire.Enforcement
	err := admin.Client{URL: cluster.GatewayURLs[0], Token: cluster.AdminToken}.Call(ctx, &enforcement, "mute-all", "standup", "camera")
	requireEnforced(enforcement, err)
	waitForSources(microphone, microphone)

	findOwner(t, cluster).Kill()
	requireEnforced(host.MuteAll(ctx, microphone))
	waitForSources(protocol.Publishing{}, protocol.Publishing{})
	requireEnforced(host.RemoveMember(ctx, "ada"))
	requireNoError(t, host.EndRoom(ctx))
	for member, expected := range map[*client.Room]protocol.LeaveReason{
		ada.Room: protocol.LeaveRemoved, bob.Room: protocol.LeaveRoomEnded, host: protocol.LeaveRoomEnded,
	} {
		waitUntil(t, "the member has left", func() bool { return member.GetError() != nil })
		if cause, isRefusal := errors.AsType[*protocol.Error](member.GetError()); !isRefusal || cause.LeaveReason != expected {
			t.Errorf("the member has left with %v, expected the reason %s", member.GetError(), expected)
		}
	}
}

func TestHostAdmitsAnInvitedGuestThroughTheGoSDK(t *testing.T) {
	cluster, _, bob := startCall(t)
	host, ctx, api := connectHost(t, cluster), t.Context(), admin.Client{URL: cluster.GatewayURLs[0], Token: cluster.AdminToken}
	callAPI := func(name string, values ...string) {
		t.Helper()
		requireNoError(t, api.Call(ctx, &struct{}{}, name, append([]string{"standup"}, values...)...))
	}
	callAPI("promote", "host", "subscribe,data")
	callAPI("enable-waiting-room")
	callAPI("set-room-attributes", `{"topic": "<budget>"}`)
	token, err := host.CreateInvitation(ctx)
	requireNoError(t, err)
	received := make(chan string, 8)
	guest, err := client.Connect(ctx, client.Options{URLs: cluster.GatewayURLs, Token: token, HandleEvent: func(_ *client.Room, event client.Event) {
		switch event := event.(type) {
		case client.DataReceived:
			received <- event.Data.Text
		case client.ReactionsReceived:
			received <- event.Counts[0].Kind
		}
	}})
	requireNoError(t, err)
	t.Cleanup(guest.Close)
	callAPI("send-data", "before", "", "")
	members := guest.GetMembers()
	if len(members) != 1 || !members[0].IsWaiting {
		t.Fatalf("the guest has the members %+v, expected only its own waiting entry", members)
	}

	findOwner(t, cluster).Kill()
	_, err = host.RunCommand(ctx, protocol.Command{Action: protocol.ActionAdmit, Identity: members[0].Identity})
	requireNoError(t, err)
	waitUntil(t, "the guest has the topic", func() bool { return guest.GetRoomState().Attributes.ToMap()["topic"] == "<budget>" })
	requireNoError(t, guest.SetHandRaised(ctx, true))
	requireNoError(t, guest.SetAttributes(ctx, map[string]string{"team": "sales"}))
	waitUntil(t, "bob sees the hand and the attribute", func() bool {
		return slices.ContainsFunc(bob.GetMembers(), func(member protocol.Member) bool {
			return member.HandVersion != 0 && member.Attributes.ToMap()["team"] == "sales"
		})
	})
	callAPI("send-data", "after", members[0].Identity, "notice")
	waitUntil(t, "the guest has a message", func() bool { return len(received) == 1 })
	requireNoError(t, guest.SendReaction("👍"))
	waitUntil(t, "the guest has a reaction", func() bool { return len(received) == 2 })
	if actual := <-received + <-received; actual != "after👍" {
		t.Errorf("the guest received %q, expected the later message and its reaction", actual)
	}

	for code, call := range map[protocol.ErrorCode][]string{
		protocol.ErrorTooLarge:   {"send-data", "standup", strings.Repeat("x", protocol.MaxDataBytes+1), "", ""},
		protocol.ErrorBadRequest: {"set-attributes", "standup", "bob", `{"a": 1}`},
		protocol.ErrorNotFound:   {"lock", "absent"},
	} {
		if refusal, _ := errors.AsType[*protocol.Error](api.Call(ctx, &struct{}{}, call[0], call[1:]...)); refusal == nil || refusal.Code != code {
			t.Errorf("the refusal of %s is %v, expected %s", call[0], refusal, code)
		}
	}
}

func TestOperatorRunsAMeetingFromTheCommandLine(t *testing.T) {
	fixture := startCallFixture(t, nil)
	ada := fixture.joinRoom("standup", "ada")
	for _, line := range []string{
		"lock standup", "block standup ada camera", "promote standup ada data,host", "raise-hand standup ada",
		`set-attributes standup ada {"team":"sales"}`, "send-data standup hello --identity ada --topic chat",
	} {
		fixture.runAdmin(strings.Fields(line)...)
	}
	if table := fixture.runAdmin("members", "standup"); !strings.Contains(table, "camera-blocked,hand,host\nRoom: locked") {
		t.Errorf("expected the states of ada and of the room, actual %q", table)
	}
	expectCommandFailure(t, `rights has "speak"`, fixture.getAdminArguments("demote", "standup", "ada", "speak")...)
	token, err := fixture.Keyring.SignAccessToken(protocol.AccessClaims{Room: "standup", Identity: "bob"}, time.Now().Add(time.Hour))
	requireNoError(t, err)
	expectRefusal := func(expected protocol.ErrorCode) {
		t.Helper()
		_, err := client.Connect(t.Context(), client.Options{URLs: fixture.GatewayURLs, Token: token})
		if refusal, _ := errors.AsType[*protocol.Error](err); refusal == nil || refusal.Code != expected {
			t.Errorf("the join has the error %v, expected %s", err, expected)
		}
	}
	expectRefusal(protocol.ErrorRoomLocked)
	fixture.runAdmin("end", "standup", "--revoke")
	expectLeave(t, ada, protocol.LeaveRoomEnded)
	expectRefusal(protocol.ErrorInvalidToken)
}

func TestSendDataRefusesAnEmptyIdentity(t *testing.T) {
	expectCommandFailure(t, "--identity is empty", "admin", "send-data", "standup", "private", "--identity", "")
}
