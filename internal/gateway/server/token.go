package server

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/ops/monitoring"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/protocol"
)

// Each renewal reads a whole roster from the store. The burst lets every member of an all-hands reload at once.
const (
	maxRenewalsPerSecond = 50
	maxRenewalBurst      = 300
)

// tokenReply is the outcome of a request to a token endpoint.
type tokenReply struct {
	Token   string `json:"token,omitempty"`
	refusal *protocol.Error
}

// addTokenRoutes adds the endpoints at which a client checks or renews its token before it joins.
func addTokenRoutes(routes *http.ServeMux, core *gateway.Gateway, runner *eventloop.Runner, keyring *protocol.Keyring) {
	routes.Handle("POST /v1/token/check", handleToken(func(_ context.Context, token string) tokenReply {
		_, refusal := keyring.VerifyAccessToken(token, time.Now())
		return tokenReply{refusal: refusal}
	}))
	limiter := rate.NewLimiter(maxRenewalsPerSecond, maxRenewalBurst)
	routes.Handle("POST /v1/token/renew", handleToken(func(ctx context.Context, token string) tokenReply {
		if _, refusal := keyring.VerifyResumeToken(token); refusal != nil {
			return tokenReply{refusal: refusal}
		}
		if !limiter.Allow() {
			return newUnavailableReply("this gateway is renewing too many tokens; retry in a second")
		}
		reply, err := role.CallLoop(ctx, runner, func(done func(tokenReply)) {
			core.RenewToken(token, func(renewed string, refusal *protocol.Error) { done(tokenReply{renewed, refusal}) })
		})
		if err != nil {
			return newUnavailableReply(err.Error())
		}
		return reply
	}))
}

func newUnavailableReply(message string) tokenReply {
	return tokenReply{refusal: &protocol.Error{Code: protocol.ErrorUnavailable, Message: message}}
}

// handleToken takes the token from a plain-text body, for which a browser sends no preflight request.
func handleToken(process func(ctx context.Context, token string) tokenReply) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		// A body that is truncated, by an error or by the limit, fails verification.
		body, _ := io.ReadAll(io.LimitReader(request.Body, protocol.MaxTokenBytes+1))
		switch reply := process(request.Context(), strings.TrimSpace(string(body))); {
		case reply.refusal == nil:
			monitoring.WriteJSON(writer, http.StatusOK, reply)
		case reply.refusal.Code == protocol.ErrorUnavailable:
			monitoring.WriteJSON(writer, http.StatusServiceUnavailable, reply.refusal)
		default:
			monitoring.WriteJSON(writer, http.StatusForbidden, reply.refusal)
		}
	}
}
