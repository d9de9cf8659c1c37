package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"testing"
)

const (
	testAccessClaims = `"aud": "steadycall:access", "sub": "ada", "room": "lobby", "exp": 1800000060`
	testAdminClaims  = `"aud": "steadycall:admin", "sub": "ada", "exp": 1800000060`
)

// signClaimText keeps the order of the claims, on which a parser that ignores case depends.
func signClaimText(claims string) string {
	encode := base64.RawURLEncoding.EncodeToString
	text := encode([]byte(`{"alg": "HS256", "kid": "a"}`)) + "." + encode([]byte("{"+claims+"}"))
	signature := hmac.New(sha256.New, newTestKey("a").Secret)
	signature.Write([]byte(text))
	return text + "." + encode(signature.Sum(nil))
}

func TestApplicationClaimsOverrideNothing(t *testing.T) {
	keyring, expected := newTestKeyring(t, newTestKey("a")), AccessClaims{Room: "lobby", Identity: "ada"}
	for _, added := range []string{
		`"Room": "board"`, `"Rights": {"publish": true}`, `"rights": {"Publish": true, "DATA": true}`, `"SUB": "bob"`, `"ſub": "bob"`,
		`"Name": "Bob"`, `"sizehint": 300`, `"Exp": 1`, `"NBF": 1900000000`, `"Aud": "other"`, `"Room": {"id": 7}`, `"jti": 7`,
	} {
		if actual, err := keyring.VerifyAccessToken(signClaimText(testAccessClaims+", "+added), tokenTestTime); err != nil || actual != expected {
			t.Errorf("with %s: claims are %+v and error is %v, expected %+v", added, actual, err, expected)
		}
	}
	if _, err := keyring.VerifyAdminToken(signClaimText(testAccessClaims+`, "AUD": "steadycall:admin"`), tokenTestTime); err == nil {
		t.Error(`an access token with the claim "AUD" was accepted as an admin token`)
	}
}

func TestExtremeTimeClaimsDoNotOverflow(t *testing.T) {
	keyring := newTestKeyring(t, newTestKey("a"))
	for added, expected := range map[string]ErrorCode{
		`"nbf": 9223372036854775807`: ErrorInvalidToken, `"nbf": 1e300`: ErrorInvalidToken, `"nbf": -1e300`: "", `"nbf": "soon"`: ErrorInvalidToken,
		`"exp": 9223372036854775807`: "", `"exp": 1e300`: "", `"exp": -9223372036854775808`: ErrorTokenExpired, `"exp": 0`: ErrorTokenExpired,
	} {
		_, accessErr := keyring.VerifyAccessToken(signClaimText(testAccessClaims+", "+added), tokenTestTime)
		_, adminErr := keyring.VerifyAdminToken(signClaimText(testAdminClaims+", "+added), tokenTestTime)
		for _, err := range []*Error{accessErr, adminErr} {
			if err == nil && expected != "" || err != nil && err.Code != expected {
				t.Errorf("with %s: error is %v, expected code %q", added, err, expected)
			}
		}
	}
}

func TestIssueTimeIsNeverInTheFuture(t *testing.T) {
	keyring := newTestKeyring(t, newTestKey("a"))
	for added, expected := range map[string]int64{
		`"name": ""`: 0, `"iat": 1799999999.123`: 1_799_999_999_123, `"nbf": 1799999990`: 1_799_999_990_000, `"iat": 1800000000000`: 0,
	} {
		if _, period, err := keyring.ParseAccessToken(signClaimText(testAccessClaims+", "+added), tokenTestTime); err != nil || period.IssueMillis != expected {
			t.Errorf("with %s: IssueMillis is %d and error is %v, expected %d", added, period.IssueMillis, err, expected)
		}
	}
}

func TestAudienceMayBeOneOfSeveral(t *testing.T) {
	keyring := newTestKeyring(t, newTestKey("a"))
	for audiences, expected := range map[string]struct{ isAccess, isAdmin bool }{
		`["https://app.example", "steadycall:access"]`: {isAccess: true},
		`["steadycall:admin", "billing"]`:              {isAdmin: true},
		`["billing", "steadycall"]`:                    {},
		`[]`:                                           {},
	} {
		token := signClaimText(`"aud": ` + audiences + `, "sub": "ada", "room": "lobby", "exp": 1800000060`)
		_, accessErr := keyring.VerifyAccessToken(token, tokenTestTime)
		_, adminErr := keyring.VerifyAdminToken(token, tokenTestTime)
		if (accessErr == nil) != expected.isAccess || (adminErr == nil) != expected.isAdmin {
			t.Errorf("aud %s: errors are %v and %v, expected %+v", audiences, accessErr, adminErr, expected)
		}
	}
}
