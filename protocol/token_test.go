package protocol

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

var (
	tokenTestTime   = time.Unix(1_800_000_000, 0)
	tokenTestClaims = AccessClaims{Room: "standup/<b>", Identity: "ada", Name: "Ada Ł", Rights: Rights{CanSubscribe: true}, SizeHint: 300}
)

func newTestKey(id string) Key { return Key{ID: id, Secret: bytes.Repeat([]byte(id), MinSecretBytes)} }

func newTestKeyring(t testing.TB, keys ...Key) *Keyring {
	t.Helper()
	keyring, err := NewKeyring(keys...)
	if err != nil {
		t.Fatal(err)
	}
	return keyring
}

func signTestToken(t testing.TB, keyring *Keyring) string {
	t.Helper()
	token, err := keyring.SignAccessToken(tokenTestClaims, tokenTestTime.Add(time.Minute))
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func TestAccessTokenSurvivesKeyRotation(t *testing.T) {
	token := signTestToken(t, newTestKeyring(t, newTestKey("old")))
	actual, err := newTestKeyring(t, newTestKey("new"), newTestKey("old")).VerifyAccessToken(token, tokenTestTime)
	if err != nil || actual != tokenTestClaims {
		t.Errorf("expected %+v, actual %+v, error %v", tokenTestClaims, actual, err)
	}
}

func TestVerifyAccessTokenNamesTheCause(t *testing.T) {
	key := newTestKey("a")
	keyring := newTestKeyring(t, key)
	signClaims := func(method jwt.SigningMethod, name string, value any) string {
		claims := jwt.MapClaims{"aud": audienceAccess, "sub": "ada", "room": "r", "exp": tokenTestTime.Unix() + 60, name: value}
		token := jwt.NewWithClaims(method, claims)
		token.Header["kid"] = key.ID
		signed, err := token.SignedString(key.Secret)
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
	for expectedText, token := range map[string]string{
		"malformed":            "not a token",
		"the limit is 4096":    strings.Repeat("x", MaxTokenBytes+1),
		`key ID "b"`:           signTestToken(t, newTestKeyring(t, newTestKey("b"))),
		"signature is invalid": signTestToken(t, newTestKeyring(t, Key{ID: "a", Secret: newTestKey("b").Secret})),
		"HS512":                signClaims(jwt.SigningMethodHS512, "name", ""),
		`no "exp" claim`:       signClaims(jwt.SigningMethodHS256, "exp", nil),
		"not valid before":     signClaims(jwt.SigningMethodHS256, "nbf", tokenTestTime.Unix()+3600),
		"room is empty":        signClaims(jwt.SigningMethodHS256, "room", ""),
		"name has 129 bytes":   signClaims(jwt.SigningMethodHS256, "name", strings.Repeat("x", MaxNameBytes+1)),
		audienceAdmin:          keyring.SignAdminToken("ada", tokenTestTime.Add(time.Minute)),
		audienceResume:         keyring.SignResumeToken(ResumeClaims{Room: "r", MemberID: 1}),
	} {
		if _, err := keyring.VerifyAccessToken(token, tokenTestTime); err == nil || err.Code != ErrorInvalidToken || !strings.Contains(err.Message, expectedText) {
			t.Errorf("expected %s with %q, actual %v", ErrorInvalidToken, expectedText, err)
		}
	}
	if _, err := keyring.VerifyAccessToken(signTestToken(t, keyring), tokenTestTime.Add(time.Minute)); err == nil || err.Code != ErrorTokenExpired {
		t.Errorf("at the expiry: expected %s, actual %v", ErrorTokenExpired, err)
	}
}

func TestResumeAndAdminTokens(t *testing.T) {
	keyring := newTestKeyring(t, newTestKey("a"))
	expected := ResumeClaims{Room: "r", MemberID: 7, RequestID: "request", Rights: Rights{CanPublish: true}}
	if actual, err := keyring.VerifyResumeToken(keyring.SignResumeToken(expected)); err != nil || actual != expected {
		t.Errorf("resume token: expected %+v, actual %+v, error %v", expected, actual, err)
	}
	adminToken := keyring.SignAdminToken("operator", tokenTestTime.Add(time.Minute))
	if subject, err := keyring.VerifyAdminToken(adminToken, tokenTestTime); err != nil || subject != "operator" {
		t.Errorf("admin token: subject %q, error %v", subject, err)
	}
	if _, err := keyring.VerifyAdminToken(adminToken, tokenTestTime.Add(time.Hour)); err == nil || err.Code != ErrorTokenExpired {
		t.Errorf("expired admin token: actual %v", err)
	}
	_, adminErr := keyring.VerifyAdminToken(signTestToken(t, keyring), tokenTestTime)
	_, resumeErr := keyring.VerifyResumeToken(signTestToken(t, keyring))
	if adminErr == nil || resumeErr == nil {
		t.Errorf("access token as admin token: %v; as resume token: %v; expected errors", adminErr, resumeErr)
	}
}

func TestNewKeyringRefusesUnusableKeys(t *testing.T) {
	for expectedText, keys := range map[string][]Key{
		"no key":       nil,
		"ID is empty":  {newTestKey("")},
		"listed twice": {newTestKey("a"), newTestKey("a")},
		"has 6 bytes":  {{ID: "a", Secret: []byte("secret")}},
	} {
		if _, err := NewKeyring(keys...); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("expected an error with %q, actual %v", expectedText, err)
		}
	}
}

func FuzzVerifyAccessToken(f *testing.F) {
	keyring := newTestKeyring(f, newTestKey("a"))
	f.Add(signTestToken(f, keyring))
	f.Fuzz(func(t *testing.T, token string) {
		if actual, err := keyring.VerifyAccessToken(token, tokenTestTime); err == nil && actual != tokenTestClaims {
			t.Errorf("accepted claims that were never signed: %+v", actual)
		}
	})
}
