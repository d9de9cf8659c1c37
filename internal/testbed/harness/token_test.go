package harness

import (
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/protocol"
)

func TestTokenIsRenewedOnlyAfterALossOfTheStore(t *testing.T) {
	keyring, err := protocol.NewKeyring(protocol.Key{ID: "test", Secret: make([]byte, protocol.MinSecretBytes)})
	if err != nil {
		t.Fatal(err)
	}
	loop := eventloop.New(0)
	issuer := &tokenIssuer{config: ParticipantConfig{
		Environment: sdk.Environment{Loop: loop}, Keyring: keyring,
		Member: &scenario.Participant{Identity: "ada", Room: &scenario.Room{Name: "room"}},
		Plan: &scenario.Plan{Scenario: &scenario.Scenario{}, Faults: []scenario.Fault{
			{At: time.Second, Action: scenario.ActionKill}, {At: 10 * time.Second, Action: scenario.ActionWipe},
		}},
	}}
	for _, step := range []struct {
		at       time.Duration
		expected bool
	}{{5 * time.Second, false}, {15 * time.Second, true}, {tokenLifetime, false}} {
		loop.RunUntil(eventloop.Time(step.at))
		previous := issuer.token
		if actual := issuer.renewToken(); actual != step.expected || (issuer.token != previous) != step.expected {
			t.Errorf("renewToken at %s: expected %t, actual %t", step.at, step.expected, actual)
		}
	}
}
