package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/cluster/roster"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/protocol"
)

// maxListedTakeovers bounds the reply to GET takeovers.
const maxListedTakeovers = 200

// bodyParameter stands for the request's body among the parameters of an operation.
const bodyParameter = "(body)"

// Roster is the reply to GET members.
type Roster struct {
	Generation    string            `json:"generation"`
	RosterVersion uint64            `json:"rosterVersion"`
	Members       []protocol.Member `json:"members"`
	// Changes are the recent changes, in version order.
	Changes   []protocol.RosterChange `json:"changes"`
	RoomState protocol.RoomState      `json:"roomState"`
}

// Takeover is an element of the reply to GET takeovers.
type Takeover struct {
	Time time.Time `json:"time"`
	Room string    `json:"room"`
	// From and To are node names, or the cluster address of a node that the gateway does not list.
	From      string `json:"from"`
	To        string `json:"to"`
	IsPlanned bool   `json:"planned"`
}

// reply ends an operation with its body or its error.
type reply func(body any, err *protocol.Error)

func (r reply) sendConfirmation(err *protocol.Error) { r(struct{}{}, err) }

func forwardTo[Body any](done reply) func(Body, *protocol.Error) {
	return func(body Body, err *protocol.Error) { done(body, err) }
}

// operation is one endpoint. start runs on the gateway's loop, with the values of parameters in order.
// A parameter of the form "a|b" needs exactly one of its names, and has a value for each. One of the form "a?" is optional.
// checkClient fails once the request's client has disconnected, or its token has expired.
type operation struct {
	method     string
	parameters []string
	start      func(core *gateway.Gateway, values []string, checkClient gateway.Precondition, done reply)
}

// newReadOperation returns an operation that has no effect.
func newReadOperation(parameters []string, start func(core *gateway.Gateway, values []string, done reply)) operation {
	return operation{http.MethodGet, parameters, func(core *gateway.Gateway, values []string, _ gateway.Precondition, done reply) {
		start(core, values, done)
	}}
}

var operations = addCommandOperations(map[string]operation{
	"nodes":     newReadOperation(nil, listNodes),
	"takeovers": newReadOperation(nil, listTakeovers),
	"rooms": newReadOperation(nil, func(core *gateway.Gateway, _ []string, done reply) {
		core.ListRooms(forwardTo[[]gateway.RoomSummary](done))
	}),
	"members": newReadOperation([]string{"room"}, func(core *gateway.Gateway, values []string, done reply) {
		core.ReadRoster(values[0], func(committed roster.Committed, err *protocol.Error) {
			if err == nil && len(committed.Members)+len(committed.Changes) == 0 {
				err = &protocol.Error{Code: protocol.ErrorNotFound, Message: fmt.Sprintf("room %q has no members and no recent changes", values[0])}
			}
			done(Roster{committed.Generation, committed.Version, committed.Members, committed.Changes, committed.RoomState}, err)
		})
	}),
	"recording-requests": newReadOperation(nil, func(core *gateway.Gateway, _ []string, done reply) {
		core.ListRecordingRequests(forwardTo[[]protocol.RecordingRequest](done))
	}),
	"audience": newReadOperation([]string{"room", "search?", "raised-hand?", "after?"}, listAudience),
	"quality": newReadOperation([]string{"room", "identity"}, func(core *gateway.Gateway, values []string, done reply) {
		core.GetMemberStats(values[0], values[1], func(stats wire.MemberStats, err *protocol.Error) { done(describeQuality(stats), err) })
	}),
	"mute":      {http.MethodPost, []string{"room", "identity", "sources"}, muteMember},
	"mute-all":  {http.MethodPost, []string{"room", "sources"}, muteAll},
	"send-data": {http.MethodPost, []string{"room", bodyParameter, "identity?", "topic?"}, sendData},
	"calls":     newReadOperation([]string{"text"}, searchCalls),
	"remove": {http.MethodPost, []string{"room", "identity"}, func(core *gateway.Gateway, values []string, checkClient gateway.Precondition, done reply) {
		core.RemoveMember(values[0], values[1], forwardTo[wire.Enforcement](done), checkClient)
	}},
	"end": {http.MethodPost, []string{"room", "revoke?"}, endRoom},
	"drain": {http.MethodPost, []string{"node"}, func(core *gateway.Gateway, values []string, _ gateway.Precondition, done reply) {
		core.DrainNode(values[0], done.sendConfirmation)
	}},
	"retire": {http.MethodPost, []string{"node|zone|region"}, func(core *gateway.Gateway, values []string, _ gateway.Precondition, done reply) {
		core.RetireNodes(gateway.NodeSelector{Node: values[0], Zone: values[1], Region: values[2]}, forwardTo[[]gateway.NodeIdentity](done))
	}},
	"store-members": newReadOperation(nil, func(core *gateway.Gateway, _ []string, done reply) {
		core.ListStoreMembers(forwardTo[[]store.MemberStatus](done))
	}),
	"generation": newReadOperation(nil, func(core *gateway.Gateway, _ []string, done reply) {
		core.GetGeneration(forwardTo[gateway.GenerationStatus](done))
	}),
	"open-generation": {http.MethodPost, nil, func(core *gateway.Gateway, _ []string, _ gateway.Precondition, done reply) {
		core.OpenGeneration(forwardTo[gateway.GenerationStatus](done))
	}},
	"accept-earlier-tokens": {http.MethodPost, nil, func(core *gateway.Gateway, _ []string, _ gateway.Precondition, done reply) {
		core.AcceptEarlierTokens(forwardTo[gateway.GenerationStatus](done))
	}},
})

// listNodes sorts by name, and leaves out the last load of a node that is down, whose rooms have moved.
func listNodes(core *gateway.Gateway, _ []string, done reply) {
	core.QueryNodes(func(nodes []gateway.NodeSummary, err *protocol.Error) {
		for index, node := range nodes {
			if !node.IsUp {
				nodes[index].Load = wire.Load{IsDraining: node.Load.IsDraining}
			}
		}
		slices.SortStableFunc(nodes, func(left, right gateway.NodeSummary) int { return strings.Compare(left.Name, right.Name) })
		done(nodes, err)
	})
}

func listAudience(core *gateway.Gateway, values []string, done reply) {
	after, err := strconv.ParseUint(cmp.Or(values[3], "0"), 10, 64)
	switch raisedHand := cmp.Or(values[2], "false"); {
	case raisedHand != "true" && raisedHand != "false":
		done(nil, newBadRequest("raised-hand is %q, expected true or false", raisedHand))
	case err != nil:
		done(nil, newBadRequest("after is %q, expected the next of an earlier reply", values[3]))
	default:
		query := protocol.AudienceQuery{Search: values[1], HasRaisedHand: raisedHand == "true", After: after}
		core.ListAudience(values[0], query, forwardTo[protocol.AudiencePage](done))
	}
}

func parseSources(list string) (sources protocol.Publishing, err *protocol.Error) {
	for name := range strings.SplitSeq(list, ",") {
		source := map[string]*bool{"microphone": &sources.Microphone, "camera": &sources.Camera, "screen": &sources.Screen}[strings.ToLower(strings.TrimSpace(name))]
		if source == nil {
			return sources, newBadRequest("sources has %q, expected microphone, camera or screen", name)
		}
		*source = true
	}
	return sources, nil
}

func muteMember(core *gateway.Gateway, values []string, checkClient gateway.Precondition, done reply) {
	if sources, err := parseSources(values[2]); err != nil {
		done(nil, err)
	} else {
		core.MuteMember(values[0], values[1], sources, forwardTo[wire.Enforcement](done), checkClient)
	}
}

func muteAll(core *gateway.Gateway, values []string, checkClient gateway.Precondition, done reply) {
	if sources, err := parseSources(values[1]); err != nil {
		done(nil, err)
	} else {
		core.MuteAll(values[0], sources, forwardTo[wire.Enforcement](done), checkClient)
	}
}

func endRoom(core *gateway.Gateway, values []string, checkClient gateway.Precondition, done reply) {
	switch values[1] {
	case "", "false":
		core.EndRoom(values[0], forwardTo[wire.Enforcement](done), checkClient)
	case "true":
		core.EndRoomAndRevoke(values[0], forwardTo[wire.Enforcement](done), checkClient)
	default:
		done(nil, newBadRequest("revoke is %q, expected true or false", values[1]))
	}
}

// listTakeovers merges the takeovers of the nodes that are up, newest first.
func listTakeovers(core *gateway.Gateway, _ []string, done reply) {
	core.RunAfterNodeCheck(func() { mergeTakeovers(core, done) })
}

func mergeTakeovers(core *gateway.Gateway, done reply) {
	nodes, names, merged := core.ListAllNodes(), map[string]string{}, []Takeover{}
	pendingCount, firstErr := 1, core.CheckNodeList()
	finishOne := func() {
		if pendingCount--; pendingCount == 0 && firstErr != nil {
			done(nil, firstErr)
		} else if pendingCount == 0 {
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
		core.ListTakeovers(node.Address, func(takeovers []wire.Takeover, err *protocol.Error) {
			firstErr = cmp.Or(firstErr, err)
			for _, takeover := range takeovers[max(0, len(takeovers)-maxListedTakeovers):] {
				from := cmp.Or(names[takeover.PreviousOwner], takeover.PreviousOwner)
				merged = append(merged, Takeover{takeover.Time.ToStandard().UTC(), takeover.Room, from, node.Name, takeover.IsPlanned})
			}
			finishOne()
		})
	}
	finishOne()
}
