package recording

import (
	"errors"
	"slices"

	"github.com/curvato/steadycall/protocol"
)

// gatewayErrors follows the results of the polls.
type gatewayErrors struct {
	config Config
	// latestErrors is by URL.
	latestErrors map[string]error
	// wasAccepted means that a gateway has accepted an admin token of this recorder.
	wasAccepted bool
}

func (c Config) newGatewayErrors() *gatewayErrors {
	return &gatewayErrors{config: c, latestErrors: map[string]error{}}
}

// addResult logs a gateway's new error. It returns that error if every gateway refuses the admin token for good.
func (g *gatewayErrors) addResult(result pollResult) error {
	previous := g.latestErrors[result.url]
	g.latestErrors[result.url], g.wasAccepted = result.err, g.wasAccepted || result.err == nil
	if !slices.ContainsFunc(g.config.URLs, func(url string) bool { return !g.isFinalRefusal(g.latestErrors[url]) }) {
		return result.err
	}
	if result.err != nil && (previous == nil || getErrorCode(previous) != getErrorCode(result.err)) {
		g.config.Logger.Error("a poll of a gateway has failed", "url", result.url, "error", result.err)
	}
	return nil
}

// isFinalRefusal is false for an invalid token after a valid one: in a rotation, the gateways may get its key later.
func (g *gatewayErrors) isFinalRefusal(err error) bool {
	code := getErrorCode(err)
	return code == protocol.ErrorTokenExpired || code == protocol.ErrorInvalidToken && !g.wasAccepted
}

// getErrorCode returns "" unless err is a gateway's refusal.
func getErrorCode(err error) protocol.ErrorCode {
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		return refusal.Code
	}
	return ""
}
