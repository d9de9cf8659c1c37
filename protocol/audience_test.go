package protocol

import (
	"strings"
	"testing"
	"time"
)

func TestAudienceClaimExcludesThePublishAndHostRights(t *testing.T) {
	keyring, err := NewKeyring(Key{ID: "1", Secret: []byte(strings.Repeat("s", MinSecretBytes))})
	if err != nil {
		t.Fatal(err)
	}
	now := time.Now()
	for rights, isValid := range map[Rights]bool{
		{CanSubscribe: true, CanSendData: true}: true, {CanSubscribe: true, CanPublish: true}: false, {CanSubscribe: true, IsHost: true}: false, {}: false,
	} {
		claims := AccessClaims{Room: "hall", Identity: "ada", Rights: rights, IsAudience: true}
		token := keyring.signToken(accessToken{newRegisteredClaims(audienceAccess, claims.Identity, now.Add(time.Hour)), claims, "1"})
		actual, refusal := keyring.VerifyAccessToken(token, now)
		if isValid && actual != claims || !isValid && (refusal == nil || !strings.Contains(refusal.Message, "audienceMember")) {
			t.Errorf("rights %+v give %+v and %v, expected isValid %t", rights, actual, refusal, isValid)
		}
	}
}
