package protocol

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"
)

const (
	// notBeforeLeeway is the clock skew tolerated between a token's issuer and a gateway.
	notBeforeLeeway = time.Minute
	// maxClaimSeconds is the end of the year 9999. Later times are lowered to it, so that none overflows.
	maxClaimSeconds = 253_402_300_799
)

// TokenPeriod is when a token was issued and when it expires, in milliseconds since the Unix epoch.
type TokenPeriod struct {
	// IssueMillis is from "iat", or else from "nbf". It is 0 if the token has neither, or if that time is in the future.
	IssueMillis  int64 `json:"issue,omitzero"`
	ExpiryMillis int64 `json:"expiry,omitzero"`
	// FutureIssueMillis is an "iat" in the future that becomes the token's IssueMillis before the token expires.
	FutureIssueMillis int64 `json:"futureIssue,omitzero"`
}

// CheckExpiry returns an Error with the code ErrorTokenExpired if the period has ended at now.
func (p TokenPeriod) CheckExpiry(now time.Time) *Error {
	if now.UnixMilli() < p.ExpiryMillis {
		return nil
	}
	return &Error{Code: ErrorTokenExpired, IsFatal: true, Message: "token expired at " + formatMillis(p.ExpiryMillis)}
}

// claimSet holds a token's claims by their exact names. Decoded into a struct,
// an application's own claim "Room" would override "room", since encoding/json ignores case.
type claimSet map[string]any

// decodeClaim leaves target unchanged if the claim is absent or null.
func (c claimSet) decodeClaim(name string, target any) error {
	if err := convertJSON(c[name], target); err != nil {
		return fmt.Errorf("claim %q is invalid: %w", name, err)
	}
	return nil
}

func (c claimSet) decodeAccessClaims() (claims AccessClaims, err error) {
	var rights claimSet
	err = cmp.Or(
		c.decodeClaim("room", &claims.Room), c.decodeClaim("sub", &claims.Identity), c.decodeClaim("name", &claims.Name),
		c.decodeClaim("sizeHint", &claims.SizeHint), c.decodeClaim("audienceMember", &claims.IsAudience), c.decodeClaim("rights", &rights),
		c.decodeClaim("mustWait", &claims.MustWait), c.decodeClaim("steadycall:recorder", &claims.IsRecorder),
		c.decodeClaim("steadycall:issuer", &claims.Issuer))
	err = cmp.Or(err,
		rights.decodeClaim("publish", &claims.Rights.CanPublish), rights.decodeClaim("subscribe", &claims.Rights.CanSubscribe),
		rights.decodeClaim("data", &claims.Rights.CanSendData), rights.decodeClaim("host", &claims.Rights.IsHost))
	claims.Region = c.getRegion()
	return claims, cmp.Or(err, claims.validate())
}

// decodeMillis returns 0 for an absent claim.
func (c claimSet) decodeMillis(name string) (int64, error) {
	var number json.Number
	err := c.decodeClaim(name, &number)
	seconds, _ := number.Float64() // It is 0 for an empty number, and infinite for one that is out of range.
	return int64(math.Round(min(max(seconds, 0), maxClaimSeconds) * 1000)), err
}

// decodePeriod fails if the token is not valid yet at now.
func (c claimSet) decodePeriod(now time.Time) (TokenPeriod, error) {
	expiryMillis, expiryErr := c.decodeMillis("exp")
	notBeforeMillis, notBeforeErr := c.decodeMillis("nbf")
	issueMillis, issueErr := c.decodeMillis("iat")
	latestMillis := now.Add(notBeforeLeeway).UnixMilli()
	var futureIssueMillis int64
	switch err := cmp.Or(expiryErr, notBeforeErr, issueErr); {
	case err != nil:
		return TokenPeriod{}, err
	case c["exp"] == nil:
		return TokenPeriod{}, errors.New("token has no \"exp\" claim")
	case notBeforeMillis > latestMillis:
		return TokenPeriod{}, fmt.Errorf("token is not valid before %s", formatMillis(notBeforeMillis))
	case issueMillis > latestMillis:
		// Such a claim, as one in milliseconds, would place the token after every removal.
		if issueMillis <= expiryMillis+notBeforeLeeway.Milliseconds() {
			futureIssueMillis = issueMillis
		}
		issueMillis = 0
	}
	return TokenPeriod{IssueMillis: cmp.Or(issueMillis, notBeforeMillis), ExpiryMillis: expiryMillis, FutureIssueMillis: futureIssueMillis}, nil
}

func convertJSON(value, target any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, target)
}

func formatMillis(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339) }
