package monitoring

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/protocol"
)

// statusTimeout is how long a stalled event loop may take before the process counts as unhealthy.
const statusTimeout = 3 * time.Second

// Source returns the current status, or an error if the process cannot produce one before ctx ends.
type Source func(ctx context.Context) (Status, error)

func (s Source) getStatus(ctx context.Context) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return s(ctx)
}

// handleStatus passes the status to respond, or answers 503.
func (s Source) handleStatus(respond func(http.ResponseWriter, Status)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		status, err := s.getStatus(request.Context())
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		respond(writer, status)
	})
}

// AddProbes adds /healthz, which succeeds while the process's event loop runs,
// and /readyz, which succeeds while the process can take new work.
func AddProbes(routes *http.ServeMux, source Source) {
	routes.Handle("GET /healthz", source.handleStatus(func(writer http.ResponseWriter, _ Status) { fmt.Fprintln(writer, "healthy") }))
	routes.Handle("GET /readyz", source.handleStatus(func(writer http.ResponseWriter, status Status) {
		if !status.IsReady {
			http.Error(writer, strings.TrimSpace("not ready\n"+status.describeWait()), http.StatusServiceUnavailable)
			return
		}
		// A process stays ready while the generation waits, since members resume and operators act through it.
		fmt.Fprintln(writer, strings.TrimSpace("ready\n"+status.describeWait()))
	}))
}

// TokenVerifier has the method of protocol.Keyring that the handlers need.
type TokenVerifier interface {
	VerifyAdminToken(token string, now time.Time) (subject string, refusal *protocol.Error)
}

// NewHandler returns the handler of a process's monitoring port.
func NewHandler(role config.Role, source Source, keyring TokenVerifier) http.Handler {
	routes := http.NewServeMux()
	AddProbes(routes, source)
	routes.Handle("GET /metrics", newMetricsHandler(role, source))
	routes.Handle("GET /status", RequireAdminToken(keyring, source.handleStatus(func(writer http.ResponseWriter, status Status) {
		WriteJSON(writer, http.StatusOK, status)
	})))
	routes.Handle("GET /debug/pprof/", RequireAdminToken(keyring, http.HandlerFunc(pprof.Index)))
	routes.Handle("GET /debug/pprof/profile", RequireAdminToken(keyring, http.HandlerFunc(pprof.Profile)))
	return routes
}

// RequireAdminToken passes on only the requests whose bearer token is an admin token.
func RequireAdminToken(keyring TokenVerifier, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		subject, refusal := VerifyBearerToken(keyring, request)
		if refusal != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			WriteJSON(writer, http.StatusUnauthorized, protocol.Error{Code: refusal.Code, Message: refusal.Message})
			return
		}
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), subjectKey{}, subject)))
	})
}

// VerifyBearerToken returns the subject of the admin token of request, or its refusal at the present time.
func VerifyBearerToken(keyring TokenVerifier, request *http.Request) (subject string, refusal *protocol.Error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return "", &protocol.Error{Code: protocol.ErrorInvalidToken, Message: `expected the header "Authorization: Bearer ADMIN_TOKEN"`}
	}
	return keyring.VerifyAdminToken(strings.TrimSpace(token), time.Now())
}

type subjectKey struct{}

// GetAdminSubject returns the subject of the token with which request has passed RequireAdminToken.
func GetAdminSubject(request *http.Request) string {
	return request.Context().Value(subjectKey{}).(string)
}

// WriteJSON writes a response with body as JSON.
func WriteJSON(writer http.ResponseWriter, statusCode int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has gone.
}
