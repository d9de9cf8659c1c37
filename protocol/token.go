package protocol

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"
)

// MinSecretBytes is the length of the shortest secret that a Keyring accepts.
const MinSecretBytes = 32

// MaxTokenBytes is the length of the longest token that a Keyring parses.
const MaxTokenBytes = 4096

// notBeforeLeeway is the clock skew tolerated between a token's issuer and a gateway.
const notBeforeLeeway = time.Minute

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
// keys. It is immutable, deterministic and safe for concurrent use.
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
	// SizeHint is the expected number of members, or 0 if it is unknown.
	SizeHint int `json:"sizeHint,omitempty"`
}

// ResumeClaims tie a connection to an existing roster entry. A resume token
// does not expire: the room's owner accepts it only while a member with this
// MemberID and RequestID is in the roster.
type ResumeClaims struct {
	Room     string   `json:"room"`
	MemberID MemberID `json:"member"`
	// RequestID is that of the Join that created the member.
	RequestID string `json:"request"`
	Rights    Rights `json:"rights"`
	// OwnerHash identifies the node that served the member. It may hold the roster if the store does not.
	OwnerHash uint64 `json:"owner,omitempty,string"`
}

type accessToken struct {
	jwt.RegisteredClaims
	AccessClaims
}

type resumeToken struct {
	jwt.RegisteredClaims
	ResumeClaims
}

// SignAccessToken returns a token that admits joins until expiry.
func (k *Keyring) SignAccessToken(claims AccessClaims, expiry time.Time) (string, error) {
	if err := claims.validate(); err != nil {
		return "", err
	}
	return k.signToken(accessToken{newRegisteredClaims(audienceAccess, claims.Identity, expiry), claims}), nil
}

// VerifyAccessToken returns the claims of token, or an Error with the code
// ErrorInvalidToken or ErrorTokenExpired.
func (k *Keyring) VerifyAccessToken(token string, now time.Time) (AccessClaims, *Error) {
	var parsed accessToken
	if err := k.parseToken(token, audienceAccess, &parsed); err != nil {
		return AccessClaims{}, err
	}
	parsed.Identity = parsed.Subject
	if err := parsed.validate(); err != nil {
		return AccessClaims{}, newInvalidTokenError(err)
	}
	if err := checkValidityPeriod(&parsed.RegisteredClaims, now); err != nil {
		return AccessClaims{}, err
	}
	return parsed.AccessClaims, nil
}

// SignResumeToken returns the token for Joined.ResumeToken.
func (k *Keyring) SignResumeToken(claims ResumeClaims) string {
	return k.signToken(resumeToken{jwt.RegisteredClaims{Audience: jwt.ClaimStrings{audienceResume}}, claims})
}

// VerifyResumeToken returns the claims of token, or an Error with the code ErrorInvalidToken.
func (k *Keyring) VerifyResumeToken(token string) (ResumeClaims, *Error) {
	var parsed resumeToken
	if err := k.parseToken(token, audienceResume, &parsed); err != nil {
		return ResumeClaims{}, err
	}
	return parsed.ResumeClaims, nil
}

// SignAdminToken returns a token that permits the server API and the status
// page until expiry. subject names the holder in logs.
func (k *Keyring) SignAdminToken(subject string, expiry time.Time) string {
	return k.signToken(newRegisteredClaims(audienceAdmin, subject, expiry))
}

// VerifyAdminToken returns the subject of token, or an Error with the code
// ErrorInvalidToken or ErrorTokenExpired.
func (k *Keyring) VerifyAdminToken(token string, now time.Time) (string, *Error) {
	var parsed jwt.RegisteredClaims
	if err := k.parseToken(token, audienceAdmin, &parsed); err != nil {
		return "", err
	}
	if err := checkValidityPeriod(&parsed, now); err != nil {
		return "", err
	}
	return parsed.Subject, nil
}

func (c *AccessClaims) validate() error {
	switch {
	case c.Room == "":
		return errors.New("room is empty")
	case c.Identity == "":
		return errors.New("identity is empty")
	case c.SizeHint < 0:
		return fmt.Errorf("sizeHint %d is negative", c.SizeHint)
	}
	return errors.Join(validateName("room", c.Room), validateName("identity", c.Identity), validateName("name", c.Name))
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

// tokenParser leaves the time claims to checkValidityPeriod, which takes the time as a parameter.
var tokenParser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithoutClaimsValidation())

// parseToken verifies the signature and audience of token and fills claims.
func (k *Keyring) parseToken(token, audience string, claims jwt.Claims) *Error {
	if len(token) > MaxTokenBytes {
		return newInvalidTokenError(fmt.Errorf("token has %d bytes, the limit is %d", len(token), MaxTokenBytes))
	}
	if _, err := tokenParser.ParseWithClaims(token, claims, k.findSecret); err != nil {
		return newInvalidTokenError(err)
	}
	if actual, _ := claims.GetAudience(); len(actual) != 1 || actual[0] != audience {
		return newInvalidTokenError(fmt.Errorf("token has audience %q, expected %q", []string(actual), audience))
	}
	return nil
}

func (k *Keyring) findSecret(token *jwt.Token) (any, error) {
	keyID, _ := token.Header["kid"].(string)
	secret := k.secrets[keyID]
	if secret == nil {
		return nil, fmt.Errorf("key ID %q in header \"kid\" is unknown", keyID)
	}
	return secret, nil
}

func checkValidityPeriod(claims *jwt.RegisteredClaims, now time.Time) *Error {
	switch {
	case claims.ExpiresAt == nil:
		return newInvalidTokenError(errors.New("token has no \"exp\" claim"))
	case !now.Before(claims.ExpiresAt.Time):
		return &Error{Code: ErrorTokenExpired, IsFatal: true, Message: "token expired at " + claims.ExpiresAt.UTC().Format(time.RFC3339)}
	case claims.NotBefore != nil && now.Add(notBeforeLeeway).Before(claims.NotBefore.Time):
		return newInvalidTokenError(fmt.Errorf("token is not valid before %s", claims.NotBefore.UTC().Format(time.RFC3339)))
	}
	return nil
}

func newInvalidTokenError(cause error) *Error {
	return &Error{Code: ErrorInvalidToken, IsFatal: true, Message: cause.Error()}
}
