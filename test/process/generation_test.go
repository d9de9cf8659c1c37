package process

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curvato/steadycall/client"
	"github.com/curvato/steadycall/internal/devcluster"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/protocol"
)

func waitForReadinessText(t *testing.T, f callFixture, expected string) {
	t.Helper()
	requireNoError(t, f.GetProcesses(config.RoleGateway)[1].WaitUntilReady(t.Context()))
	waitUntil(t, "/readyz to name "+expected, func() bool {
		statusCode, body := fetchText(t, http.MethodGet, f.GatewayURLs[1]+"/readyz", "")
		return statusCode == http.StatusOK && strings.Contains(body, expected)
	})
}

func TestOperatorRetiresTheNodeThatAGenerationAwaits(t *testing.T) {
	fixture := startCallFixture(t, nil)
	ada, earlier := fixture.joinRoom("standup", "ada"), queryAdmin[admin.Roster](fixture, "members", "standup")
	earlierToken, err := fixture.Keyring.SignAccessToken(protocol.AccessClaims{Room: "standup", Identity: "bob"}, time.Now().Add(time.Hour))
	requireNoError(t, err)
	ownerAddress := queryAdmin[[]gateway.RoomSummary](fixture, "rooms")[0].OwnerAddress
	lost := fixture.GetProcesses(config.RoleSFU)[0]
	if lost.Address == ownerAddress {
		lost = fixture.GetProcesses(config.RoleSFU)[1]
	}
	expectCommandFailure(t, "answers this gateway", fixture.getAdminArguments("retire", lost.Name)...)
	lost.Kill()
	requireNoError(t, fixture.Processes[0].Wipe())
	restartProcesses(t, fixture.Processes[0])

	waitForReadinessText(t, fixture, lost.Address)
	expectCommandFailure(t, "steadycall admin retire", fixture.getAdminArguments("rooms")...)
	fixture.runAdmin("retire", lost.Name)
	waitUntil(t, "the generation to open", func() bool { return queryAdmin[gateway.GenerationStatus](fixture, "generation").IsOpen })
	if later := queryAdmin[admin.Roster](fixture, "members", "standup"); later.Generation == earlier.Generation || len(later.Members) != 1 {
		t.Errorf("the roster is %+v, expected the member of %+v in another generation", later, earlier)
	}

	options := client.Options{URLs: fixture.GatewayURLs, Token: earlierToken}
	_, err = client.Connect(t.Context(), options)
	if refusal, _ := errors.AsType[*protocol.Error](err); refusal == nil || refusal.Code != protocol.ErrorTokenExpired {
		t.Fatalf("the earlier token got %v, expected %s", err, protocol.ErrorTokenExpired)
	}
	fixture.runAdmin("accept-earlier-tokens")
	waitUntil(t, "the earlier token to join", func() bool {
		bob, err := client.Connect(t.Context(), options)
		if err == nil {
			t.Cleanup(bob.Close)
		}
		return err == nil
	})
	waitUntil(t, "ada to see bob", func() bool { return len(ada.GetMembers()) == 2 })
}

// No process survives, so nothing but the store's own recovery can tell that two of its three disks were lost.
func TestIncompleteRecoveryWaitsForAnOperator(t *testing.T) {
	fixture := callFixture{startCluster(t, devcluster.Options{StoreCount: 3, GatewayCount: 2, SFUCount: 1}), t}
	ada, members := fixture.joinRoom("standup", "ada"), fixture.GetProcesses(config.RoleStore)
	devcluster.KillAll(fixture.Processes...)
	requireNoError(t, errors.Join(members[0].Wipe(), members[1].Wipe()))
	restartProcesses(t, fixture.Processes...)
	waitForReadinessText(t, fixture, "steadycall admin open-generation")
	if output := fixture.runAdmin("open-generation"); !strings.Contains(output, "is open") {
		t.Errorf("the command printed %q, expected an open generation", output)
	}
	expectLeave(t, ada, protocol.LeaveRosterLost)
}

// No process survives, so only the lost node could show that every disk was rolled back.
func TestRestartOfEveryProcessWaitsForALostNode(t *testing.T) {
	fixture := callFixture{startCluster(t, devcluster.Options{StoreCount: 1, GatewayCount: 2, SFUCount: 2}), t}
	fixture.joinRoom("standup", "ada")
	earlier, lost := queryAdmin[gateway.GenerationStatus](fixture, "generation"), fixture.GetProcesses(config.RoleSFU)[0]
	devcluster.KillAll(fixture.Processes...)
	restartProcesses(t, slices.DeleteFunc(slices.Clone(fixture.Processes), func(p *devcluster.Process) bool { return p == lost })...)
	waitForReadinessText(t, fixture, lost.Address)
	expectCommandFailure(t, "steadycall admin retire", fixture.getAdminArguments("rooms")...)
	fixture.runAdmin("open-generation")
	if later := queryAdmin[gateway.GenerationStatus](fixture, "generation"); later.ID != earlier.ID || !later.MinIssueTime.Equal(earlier.MinIssueTime) {
		t.Errorf("the generation is %+v, expected %+v", later, earlier)
	}
	fixture.joinRoom("standup", "bob")
}

func TestGatewayIsReadyWhileTheStoreAwaitsAMemberAfterAPowerLoss(t *testing.T) {
	fixture := callFixture{startCluster(t, devcluster.Options{StoreCount: 3, GatewayCount: 2, SFUCount: 1}), t}
	absent := fixture.GetProcesses(config.RoleStore)[2]
	devcluster.KillAll(fixture.Processes...)
	restartProcesses(t, slices.DeleteFunc(slices.Clone(fixture.Processes), func(p *devcluster.Process) bool { return p == absent })...)
	waitForReadinessText(t, fixture, "run `steadycall store` with an empty data directory")
	requireNoError(t, absent.Wipe())
	restartProcesses(t, absent)
	fixture.joinRoom("standup", "ada")
}
