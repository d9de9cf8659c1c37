// Package admin is the server API: its HTTP handler, its client and the status page.
//
// Names are query parameters, not path segments, because proxies and browsers
// rewrite segments that contain a slash or consist of dots.
package admin

import (
	"cmp"
	"embed"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/eventloop"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/monitoring"
	"github.com/curvato/steadycall/internal/role"
	"github.com/curvato/steadycall/protocol"
)

// The locations of the server API and of the status page on a gateway.
const (
	APIPath  = "/v1/admin/"
	PagePath = "/admin/"
)

// maxListedTakeovers bounds the reply to GET takeovers.
const maxListedTakeovers = 200

//go:embed page/index.html page/status.css page/status.js
var pageFiles embed.FS

// Roster is the reply to GET members.
type Roster struct {
	RosterVersion uint64            `json:"rosterVersion"`
	Members       []protocol.Member `json:"members"`
	// Changes are the recent changes, in version order.
	Changes []protocol.RosterChange `json:"changes"`
}

// Takeover is an element of the reply to GET takeovers.
type Takeover struct {
	Time time.Time `json:"time"`
	Room string    `json:"room"`
	// From and To are node names, or the cluster address of a node that is no longer registered.
	From      string `json:"from"`
	To        string `json:"to"`
	IsPlanned bool   `json:"planned"`
}

// reply ends an operation with its body or its error.
type reply func(body any, err *protocol.Error)

func (r reply) confirm(err *protocol.Error) { r(struct{}{}, err) }

func forwardTo[Body any](done reply) func(Body, *protocol.Error) {
	return func(body Body, err *protocol.Error) { done(body, err) }
}

// operation is one endpoint. start runs on the gateway's loop, with the values of parameters in order.
type operation struct {
	method     string
	parameters []string
	start      func(core *gateway.Gateway, values []string, done reply)
}

var operations = map[string]operation{
	"nodes":     {http.MethodGet, nil, listNodes},
	"takeovers": {http.MethodGet, nil, listTakeovers},
	"rooms": {http.MethodGet, nil, func(core *gateway.Gateway, _ []string, done reply) {
		core.ListRooms(forwardTo[[]gateway.RoomSummary](done))
	}},
	"members": {http.MethodGet, []string{"room"}, func(core *gateway.Gateway, values []string, done reply) {
		core.ReadRoster(values[0], func(committed roster.Committed, err *protocol.Error) {
			done(Roster{committed.Version, committed.Members, committed.Changes}, err)
		})
	}},
	"quality": {http.MethodGet, []string{"room", "identity"}, func(core *gateway.Gateway, values []string, done reply) {
		core.GetMemberStats(values[0], values[1], func(stats wire.MemberStats, err *protocol.Error) { done(describeQuality(stats), err) })
	}},
	"mute": {http.MethodPost, []string{"room", "identity", "sources"}, muteMember},
	"remove": {http.MethodPost, []string{"room", "identity"}, func(core *gateway.Gateway, values []string, done reply) {
		core.RemoveMember(values[0], values[1], done.confirm)
	}},
	"end":   {http.MethodPost, []string{"room"}, func(core *gateway.Gateway, values []string, done reply) { core.EndRoom(values[0], done.confirm) }},
	"drain": {http.MethodPost, []string{"node"}, func(core *gateway.Gateway, values []string, done reply) { core.DrainNode(values[0], done.confirm) }},
}

var statusCodes = map[protocol.ErrorCode]int{protocol.ErrorBadRequest: http.StatusBadRequest, protocol.ErrorNotFound: http.StatusNotFound}

// NewPageHandler returns the handler of PagePath. The page holds no data; it reads the API with the visitor's token.
func NewPageHandler() http.Handler {
	files, _ := fs.Sub(pageFiles, "page") // It fails only for an invalid name.
	return http.StripPrefix(PagePath, http.FileServerFS(files))
}

// NewHandler returns the handler of APIPath, for a core that runs on runner.
func NewHandler(core *gateway.Gateway, runner *eventloop.Runner, keyring *protocol.Keyring, logger *slog.Logger) http.Handler {
	routes := http.NewServeMux()
	for name, operation := range operations {
		routes.HandleFunc(operation.method+" "+APIPath+name, func(writer http.ResponseWriter, request *http.Request) {
			body, err := operation.run(request, core, runner)
			if operation.method == http.MethodPost {
				logger.Info("server API request", "operation", name, "query", request.URL.RawQuery, "subject", monitoring.GetAdminSubject(request), "succeeded", err == nil)
			}
			if err != nil {
				monitoring.WriteJSON(writer, cmp.Or(statusCodes[err.Code], http.StatusServiceUnavailable), err)
				return
			}
			monitoring.WriteJSON(writer, http.StatusOK, body)
		})
	}
	return monitoring.RequireAdminToken(keyring, routes)
}

func (o operation) run(request *http.Request, core *gateway.Gateway, runner *eventloop.Runner) (any, *protocol.Error) {
	values, refusal := o.parseQuery(request.URL.RawQuery)
	if refusal != nil {
		return nil, refusal
	}
	type outcome struct {
		body any
		err  *protocol.Error
	}
	result, err := role.CallLoop(request.Context(), runner, func(done func(outcome)) {
		o.start(core, values, func(body any, err *protocol.Error) { done(outcome{body, err}) })
	})
	if err != nil {
		return nil, &protocol.Error{Code: protocol.ErrorUnavailable, Message: err.Error()}
	}
	return result.body, result.err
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
	for _, name := range o.parameters {
		if len(query[name]) != 1 || query.Get(name) == "" {
			return nil, newBadRequest("expected one non-empty query parameter %q", name)
		}
		values = append(values, query.Get(name))
		query.Del(name)
	}
	for name := range query {
		return nil, newBadRequest("unknown query parameter %q, expected %q", name, o.parameters)
	}
	return values, nil
}

// listNodes sorts by name, and leaves out the last load of a node that is down, whose rooms have moved.
func listNodes(core *gateway.Gateway, _ []string, done reply) {
	nodes := core.ListNodes()
	for index := range nodes {
		if !nodes[index].IsUp {
			nodes[index].Load = wire.Load{}
		}
	}
	slices.SortStableFunc(nodes, func(left, right gateway.NodeSummary) int { return strings.Compare(left.Name, right.Name) })
	done(nodes, nil)
}

func muteMember(core *gateway.Gateway, values []string, done reply) {
	var sources protocol.Publishing
	for name := range strings.SplitSeq(values[2], ",") {
		source := map[string]*bool{"microphone": &sources.Microphone, "camera": &sources.Camera, "screen": &sources.Screen}[strings.ToLower(strings.TrimSpace(name))]
		if source == nil {
			done(nil, newBadRequest("sources has %q, expected microphone, camera or screen", name))
			return
		}
		*source = true
	}
	core.MuteMember(values[0], values[1], sources, done.confirm)
}

// listTakeovers merges the takeovers of the nodes that answer, newest first.
func listTakeovers(core *gateway.Gateway, _ []string, done reply) {
	nodes, names, merged := core.ListNodes(), map[string]string{}, []Takeover{}
	pendingCount := 1
	finishOne := func() {
		if pendingCount--; pendingCount == 0 {
			slices.SortStableFunc(merged, func(left, right Takeover) int { return right.Time.Compare(left.Time) })
			done(merged[:min(len(merged), maxListedTakeovers)], nil)
		}
	}
	for _, node := range nodes {
		names[node.Address] = node.Name
	}
	for _, node := range nodes {
		if !node.IsUp {
			continue
		}
		pendingCount++
		core.ListTakeovers(node.Address, func(takeovers []wire.Takeover, _ *protocol.Error) {
			for _, takeover := range takeovers[max(0, len(takeovers)-maxListedTakeovers):] {
				from := cmp.Or(names[takeover.PreviousOwner], takeover.PreviousOwner)
				merged = append(merged, Takeover{takeover.Time.ToStandard().UTC(), takeover.Room, from, node.Name, takeover.IsPlanned})
			}
			finishOne()
		})
	}
	finishOne()
}
