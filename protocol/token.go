package protocol

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"
)

// MinSecretBytes is the length of the shortest secret that a Keyring accepts.
const MinSecretBytes = 32

// MaxTokenBytes is the length of the longest token that a Keyring parses.
const MaxTokenBytes = 4096

// tokenDigestBytes only has to tell apart the tokens that were signed for one identity. Each roster change stores them.
const tokenDigestBytes = 9

// Each kind of token has its own audience, so that one cannot stand in for another.
const (
	audienceAccess = "steadycall:access"
	audienceResume = "steadycall:resume"
	audienceAdmin  = "steadycall:admin"
)

// Key is an HMAC-SHA256 secret and the ID by which a token's "kid" header names it.
type Key struct {
	ID     string
	Secret []byte
}

// Keyring signs tokens with its first key and verifies them with any of its
// keys. It is immutable and safe for concurrent use.
type Keyring struct {
	signingKey Key
	secrets    map[string][]byte
}

// NewKeyring returns a Keyring of one or more keys with distinct IDs.
func NewKeyring(keys ...Key) (*Keyring, error) {
	if len(keys) == 0 {
		return nil, errors.New("keyring has no key")
	}
	secrets := make(map[string][]byte, len(keys))
	for _, key := range keys {
		switch {
		case key.ID == "":
			return nil, errors.New("key ID is empty")
		case secrets[key.ID] != nil:
			return nil, fmt.Errorf("key ID %q is listed twice", key.ID)
		case len(key.Secret) < MinSecretBytes:
			return nil, fmt.Errorf("secret of key %q has %d bytes, expected at least %d", key.ID, len(key.Secret), MinSecretBytes)
		}
		secrets[key.ID] = key.Secret
	}
	return &Keyring{signingKey: keys[0], secrets: secrets}, nil
}

// AccessClaims permit one identity to join one room.
type AccessClaims struct {
	Room string `json:"room"`
	// Identity is the token's "sub" claim.
	Identity string `json:"-"`
	// Name is the display name; if it is empty the client chooses one.
	Name   string `json:"name,omitempty"`
	Rights Rights `json:"rights"`
	// IsAudience keeps the member out of the other clients' rosters, until a promotion gives it the publish or host right.
	IsAudience bool `json:"audienceMember,omitempty"`
	// MustWait makes the member wait for a host's admission, also in a room that is empty or has no waiting room.
	MustWait bool `json:"mustWait,omitempty"`
	// IsRecorder must accompany RecorderIdentity, so that a user who chooses an identity cannot become the recorder.
	IsRecorder bool `json:"steadycall:recorder,omitempty"`
	// SizeHint is the expected number of members, or 0 if it is unknown.
	SizeHint int `json:"sizeHint,omitempty"`
	// Region is the one that the member is nearest to. If it is empty or no node is in it, the gateway's applies.
	Region string `json:"region,omitempty"`
	// Issuer is zero unless the token is from ActionInvite.
	Issuer Issuer `json:"steadycall:issuer,omitzero"`
}

// Issuer is the host that has created an invitation, at RosterVersion.
type Issuer struct {
	Identity      string `json:"sub"`
	RosterVersion uint64 `json:"version"`
	// Inviters is the EncodeChain of the host's own invitation, if it has joined with one.
	Inviters string `json:"inviters,omitempty"`
}

// EncodeChain returns the identities of the host and of its inviters, escaped and separated by spaces.
func (i Issuer) EncodeChain() string {
	return strings.TrimSpace(url.PathEscape(i.Identity) + " " + i.Inviters)
}

// ListIdentities returns the identities of EncodeChain.
func (i Issuer) ListIdentities() []string {
	identities := strings.Fields(i.EncodeChain())
	for index := range identities {
		identities[index], _ = url.PathUnescape(identities[index]) // An invalid escape yields "", which stands for the room.
	}
	return identities
}

// HashToken returns a short digest of the signed part of a verified token.
func HashToken(token string) string {
	digest := sha256.Sum256([]byte(token[:max(strings.LastIndexByte(token, '.'), 0)]))
	return base64.RawURLEncoding.EncodeToString(digest[:tokenDigestBytes])
}

// ResumeClaims tie a connection to an existing roster entry. A resume token
// does not expire: the room's owner accepts it while a member with this MemberID
// and RequestID is in the roster, and has not acknowledged a token with a higher Attempt.
type ResumeClaims struct {
	Room     string   `json:"room"`
	MemberID MemberID `json:"member"`
	// RequestID is that of the Join that created the member.
	RequestID string `json:"request"`
	Rights    Rights `json:"rights"`
	// Generation is that of the Joined which carried the token. It is empty in a token of an earlier release.
	Generation string `json:"generation,omitempty"`
	// History identifies the history of the room that the client has been sent. It is 0 until a loss of the store.
	History uint32 `json:"history,omitempty"`
	// Attempt is that of the connection whose confirmed Joined has carried the token.
	Attempt uint32 `json:"attempt,omitempty"`
	// Section is the index of the member's section, in a room that spans nodes.
	Section int `json:"section,omitempty"`
}

type accessToken struct {
	jwt.RegisteredClaims
	AccessClaims
	// IssueSeconds replaces the library's claim, which drops the fraction that orders a token and a removal.
	IssueSeconds json.Number `json:"iat"`
}

type resumeToken struct {
	jwt.RegisteredClaims
	ResumeClaims
}

// SignAccessToken returns a token, issued now, that admits joins until expiry.
func (k *Keyring) SignAccessToken(claims AccessClaims, expiry time.Time) (string, error) {
	return k.SignAccessTokenAt(claims, time.Now(), expiry)
}

// SignAccessTokenAt is SignAccessToken with a given issueTime.
func (k *Keyring) SignAccessTokenAt(claims AccessClaims, issueTime, expiry time.Time) (string, error) {
	if err := claims.validate(); err != nil {
		return "", err
	}
	issueSeconds := json.Number(fmt.Sprintf("%.3f", float64(issueTime.UnixMilli())/1000))
	return k.signToken(accessToken{newRegisteredClaims(audienceAccess, claims.Identity, expiry), claims, issueSeconds}), nil
}

// VerifyAccessToken returns the claims of token, or an Error with the code
// ErrorInvalidToken or ErrorTokenExpired.
func (k *Keyring) VerifyAccessToken(token string, now time.Time) (AccessClaims, *Error) {
	claims, period, err := k.ParseAccessToken(token, now)
	if err == nil {
		err = period.CheckExpiry(now)
	}
	if err != nil {
		return AccessClaims{}, err
	}
	return claims, nil
}

// ParseAccessToken is VerifyAccessToken, except that the caller must call CheckExpiry on the period that it returns.
func (k *Keyring) ParseAccessToken(token string, now time.Time) (AccessClaims, TokenPeriod, *Error) {
	parsed, refusal := k.parseToken(token, audienceAccess)
	if refusal != nil {
		return AccessClaims{}, TokenPeriod{}, refusal
	}
	claims, claimsErr := parsed.decodeAccessClaims()
	period, periodErr := parsed.decodePeriod(now)
	if err := cmp.Or(claimsErr, periodErr); err != nil {
		return AccessClaims{}, TokenPeriod{}, newInvalidTokenError(err)
	}
	return claims, period, nil
}

// SignResumeToken returns the token for Joined.ResumeToken.
func (k *Keyring) SignResumeToken(claims ResumeClaims) string {
	return k.signToken(resumeToken{jwt.RegisteredClaims{Audience: jwt.ClaimStrings{audienceResume}}, claims})
}

// VerifyResumeToken returns the claims of token, or an Error with the code ErrorInvalidToken.
func (k *Keyring) VerifyResumeToken(token string) (ResumeClaims, *Error) {
	parsed, refusal := k.parseToken(token, audienceResume)
	if refusal != nil {
		return ResumeClaims{}, refusal
	}
	// Only gateways sign these tokens, so they have no claims of an application.
	var claims ResumeClaims
	if err := convertJSON(parsed, &claims); err != nil {
		return ResumeClaims{}, newInvalidTokenError(err)
	}
	return claims, nil
}

// SignAdminToken returns a token that permits the server API and the status
// page until expiry. subject names the holder in logs.
func (k *Keyring) SignAdminToken(subject string, expiry time.Time) string {
	return k.signToken(newRegisteredClaims(audienceAdmin, subject, expiry))
}

// VerifyAdminToken returns the subject of token, or an Error with the code
// ErrorInvalidToken or ErrorTokenExpired.
func (k *Keyring) VerifyAdminToken(token string, now time.Time) (string, *Error) {
	parsed, refusal := k.parseToken(token, audienceAdmin)
	if refusal != nil {
		return "", refusal
	}
	var subject string
	period, err := parsed.decodePeriod(now)
	if err = cmp.Or(err, parsed.decodeClaim("sub", &subject)); err != nil {
		return "", newInvalidTokenError(err)
	}
	if refusal := period.CheckExpiry(now); refusal != nil {
		return "", refusal
	}
	return subject, nil
}

func (c *AccessClaims) validate() error {
	switch {
	case c.Room == "":
		return errors.New("room is empty")
	case c.Identity == "":
		return errors.New("identity is empty")
	case c.IsAudience && (c.Rights.CanPublish || c.Rights.IsHost || !c.Rights.CanSubscribe):
		return errors.New("audienceMember needs the subscribe right, and excludes the publish and host rights")
	case c.IsRecorder != (c.Identity == RecorderIdentity):
		return fmt.Errorf("identity %q is reserved for the recorder, which can have no other", RecorderIdentity)
	case c.SizeHint < 0:
		return fmt.Errorf("sizeHint %d is negative", c.SizeHint)
	}
	return errors.Join(validateName("room", c.Room), validateName("identity", c.Identity), validateName("name", c.Name),
		ValidateRegion("region", c.Region))
}

func validateName(field, value string) error {
	if len(value) > MaxNameBytes {
		return fmt.Errorf("%s has %d bytes, the limit is %d", field, len(value), MaxNameBytes)
	}
	if !utf8.ValidString(value) {
		return fmt.Errorf("%s %q is not valid UTF-8", field, value)
	}
	return nil
}

func newRegisteredClaims(audience, subject string, expiry time.Time) jwt.RegisteredClaims {
	return jwt.RegisteredClaims{Audience: jwt.ClaimStrings{audience}, Subject: subject, ExpiresAt: jwt.NewNumericDate(expiry)}
}

func (k *Keyring) signToken(claims jwt.Claims) string {
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, claims)
	token.Header["kid"] = k.signingKey.ID
	signed, err := token.SignedString(k.signingKey.Secret)
	if err != nil {
		// The claim types always marshal, and HMAC accepts every key.
		panic(err)
	}
	return signed
}

// tokenParser leaves the time claims to decodePeriod, which takes the time as a parameter.
var tokenParser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithoutClaimsValidation(), jwt.WithJSONNumber())

// parseToken verifies the signature and audience of token.
func (k *Keyring) parseToken(token, audience string) (claimSet, *Error) {
	if len(token) > MaxTokenBytes {
		return nil, newInvalidTokenError(fmt.Errorf("token has %d bytes, the limit is %d", len(token), MaxTokenBytes))
	}
	claims := jwt.MapClaims{}
	if _, err := tokenParser.ParseWithClaims(token, claims, k.findSecret); err != nil {
		return nil, newInvalidTokenError(err)
	}
	if actual, _ := claims.GetAudience(); !slices.Contains(actual, audience) {
		return nil, newInvalidTokenError(fmt.Errorf("token has audience %q, expected %q", []string(actual), audience))
	}
	return claimSet(claims), nil
}

func (k *Keyring) findSecret(token *jwt.Token) (any, error) {
	keyID, _ := token.Header["kid"].(string)
	secret := k.secrets[keyID]
	if secret == nil {
		return nil, fmt.Errorf("key ID %q in header \"kid\" is unknown", keyID)
	}
	return secret, nil
}

func newInvalidTokenError(cause error) *Error {
	return &Error{Code: ErrorInvalidToken, IsFatal: true, Message: cause.Error()}
}
