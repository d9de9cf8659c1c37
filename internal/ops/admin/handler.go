// Package admin is the server API: its HTTP handler, its client and the status page.
//
// Names are query parameters, not path segments, because proxies and browsers
// rewrite segments that contain a slash or consist of dots.
package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/ops/monitoring"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/internal/transport/tcp"
	"github.com/curvato/steadycall/protocol"
)

// The locations of the server API and of the status page on a gateway.
const (
	APIPath  = "/v1/admin/"
	PagePath = "/admin/"
)

var statusCodes = map[protocol.ErrorCode]int{
	protocol.ErrorBadRequest: http.StatusBadRequest, protocol.ErrorNotFound: http.StatusNotFound,
	protocol.ErrorTooLarge: http.StatusRequestEntityTooLarge, protocol.ErrorRateLimited: http.StatusTooManyRequests,
	protocol.ErrorNoRecorder: http.StatusConflict, protocol.ErrorTokenExpired: http.StatusUnauthorized, protocol.ErrorInvalidToken: http.StatusUnauthorized,
}

// NewHandler returns the handler of APIPath, for a core that runs on runner until ctx ends. Its server must use tcp.AttachConn.
func NewHandler(ctx context.Context, core *gateway.Gateway, runner *eventloop.Runner, keyring *protocol.Keyring, logger *slog.Logger) http.Handler {
	routes := http.NewServeMux()
	for name, operation := range operations {
		routes.HandleFunc(operation.method+" "+APIPath+name, func(writer http.ResponseWriter, request *http.Request) {
			body, err := operation.run(ctx, request, core, runner, keyring)
			if operation.method == http.MethodPost {
				logRequest(logger, name, request, body, err)
			}
			if err != nil {
				monitoring.WriteJSON(writer, cmp.Or(statusCodes[err.Code], http.StatusServiceUnavailable), err)
				return
			}
			monitoring.WriteJSON(writer, getSuccessStatus(body), body)
		})
	}
	routes.HandleFunc(APIPath, refuseRequest)
	return monitoring.RequireAdminToken(keyring, routes)
}

// getSuccessStatus returns the status of a reply with body, which is 202 for a restriction that is only stored.
func getSuccessStatus(body any) int {
	if enforcement, isRestriction := body.(wire.Enforcement); isRestriction && !enforcement.IsEnforced {
		return http.StatusAccepted
	}
	return http.StatusOK
}

func logRequest(logger *slog.Logger, name string, request *http.Request, body any, err *protocol.Error) {
	isPending := err == nil && getSuccessStatus(body) == http.StatusAccepted
	attributes := []any{"operation", name, "query", request.URL.RawQuery, "subject", monitoring.GetAdminSubject(request), "succeeded", err == nil && !isPending}
	if isPending {
		attributes = append(attributes, "enforced", false)
	}
	if err != nil {
		attributes = append(attributes, "error", err.Error())
	}
	logger.Info("server API request", attributes...)
}

// refuseRequest answers a request whose method and path match no operation.
func refuseRequest(writer http.ResponseWriter, request *http.Request) {
	name := strings.TrimPrefix(request.URL.Path, APIPath)
	if operation, isKnown := operations[name]; isKnown {
		writer.Header().Set("Allow", operation.method)
		monitoring.WriteJSON(writer, http.StatusMethodNotAllowed, newBadRequest("method is %s, expected %s", request.Method, operation.method))
		return
	}
	message := fmt.Sprintf("unknown operation %q, expected one of %q", name, slices.Sorted(maps.Keys(operations)))
	monitoring.WriteJSON(writer, http.StatusNotFound, protocol.Error{Code: protocol.ErrorNotFound, Message: message})
}

func (o operation) run(ctx context.Context, request *http.Request, core *gateway.Gateway, runner *eventloop.Runner, keyring *protocol.Keyring) (any, *protocol.Error) {
	values, refusal := o.parseQuery(request.URL.RawQuery)
	if refusal != nil {
		return nil, refusal
	}
	if index := slices.Index(o.parameters, bodyParameter); index >= 0 {
		if values[index], refusal = readBody(request); refusal != nil {
			return nil, refusal
		}
	}
	type outcome struct {
		body any
		err  *protocol.Error
	}
	// net/http cancels the request's context asynchronously, and not at all while a body is unread, so the socket is polled too.
	// Only the context shows a TLS close_notify without a FIN.
	connection := tcp.GetAttachedConn(request.Context())
	checkClient := func() *protocol.Error {
		if connection.HasEnded() || request.Context().Err() != nil {
			return protocol.NewUnavailableError("the client has closed its connection, so the request was not started")
		}
		// A proxy can hide the close. The token's expiry then bounds the delay, also through a pause of this process.
		_, refusal := monitoring.VerifyBearerToken(keyring, request)
		return refusal
	}
	// The handler of a POST outlasts its client, in order to log the outcome.
	idempotencyKey := request.Header.Get("Idempotency-Key")
	if o.method != http.MethodPost {
		ctx, idempotencyKey = request.Context(), ""
	}
	result, err := role.CallLoop(ctx, runner, func(done func(outcome)) {
		if err := checkClient(); err != nil {
			done(outcome{err: err})
			return
		}
		core.RunWithIdempotencyKey(idempotencyKey, func() {
			o.start(core, values, checkClient, func(body any, err *protocol.Error) { done(outcome{body, err}) })
		})
	})
	if err != nil {
		return nil, &protocol.Error{Code: protocol.ErrorUnavailable, Message: err.Error()}
	}
	return result.body, result.err
}

func readBody(request *http.Request) (string, *protocol.Error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, protocol.MaxDataBytes+1))
	switch {
	case err != nil:
		return "", newBadRequest("read the body: %v", err)
	case len(body) > protocol.MaxDataBytes:
		return "", &protocol.Error{Code: protocol.ErrorTooLarge, Message: fmt.Sprintf("the body exceeds the limit of %d bytes", protocol.MaxDataBytes)}
	}
	return string(body), nil
}

func newBadRequest(format string, arguments ...any) *protocol.Error {
	return &protocol.Error{Code: protocol.ErrorBadRequest, Message: fmt.Sprintf(format, arguments...)}
}

func (o operation) parseQuery(rawQuery string) ([]string, *protocol.Error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, newBadRequest("query: %v", err)
	}
	var values []string
	for _, parameter := range o.parameters {
		if parameter == bodyParameter {
			values = append(values, "")
			continue
		}
		parameter, isOptional := strings.CutSuffix(parameter, "?")
		var given []string
		for name := range strings.SplitSeq(parameter, "|") {
			given, values = append(given, query[name]...), append(values, query.Get(name))
			query.Del(name)
		}
		if (!isOptional || given != nil) && (len(given) != 1 || given[0] == "") {
			return nil, newBadRequest("expected one non-empty query parameter %s", strings.ReplaceAll(strconv.Quote(parameter), "|", `" or "`))
		}
	}
	for name := range query {
		return nil, newBadRequest("unknown query parameter %q, expected %q", name, o.parameters)
	}
	return values, nil
}
