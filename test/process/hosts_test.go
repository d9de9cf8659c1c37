package process

import (
	"errors"
	"slices"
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
