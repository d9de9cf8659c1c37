package admin

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/protocol"
)

// maxSearchBytes holds a name and a room.
const maxSearchBytes = 2 * protocol.MaxNameBytes

// CallList is the reply to GET calls.
type CallList struct {
	Calls []Call `json:"calls"`
	// HasMore means that further calls match.
	HasMore bool `json:"more"`
	// SilentNodes have not been searched. Their ended calls also have copies on their standbys.
	SilentNodes []string `json:"silentNodes"`
}

// Call is an ongoing or recent call of one member.
type Call struct {
	Room      string               `json:"room"`
	MemberID  protocol.MemberID    `json:"memberId"`
	Identity  string               `json:"identity"`
	Name      string               `json:"name"`
	IsOngoing bool                 `json:"ongoing"`
	Reason    protocol.LeaveReason `json:"reason,omitempty"`
	Summary   *calls.Summary       `json:"call"`
}

func searchCalls(core *gateway.Gateway, values []string, done reply) {
	text := strings.TrimSpace(values[0])
	if text == "" || len(text) > maxSearchBytes || !utf8.ValidString(text) {
		done(nil, newBadRequest("text has %d bytes besides white space at its ends, expected 1 to %d bytes of valid UTF-8", len(text), maxSearchBytes))
		return
	}
	core.SearchCalls(text, func(matches []calls.Match, silentNodes []string, err *protocol.Error) {
		slices.Sort(silentNodes)
		list := CallList{Calls: []Call{}, HasMore: len(matches) > calls.MaxMatches, SilentNodes: silentNodes}
		for _, match := range matches[:min(len(matches), calls.MaxMatches)] {
			call := match.Call
			list.Calls = append(list.Calls, Call{call.Room, call.MemberID, call.Identity, call.Name, call.IsOngoing, call.Reason, call.Summarize()})
		}
		done(list, err)
	})
}

// WriteCalls writes the reply to GET calls as text.
func WriteCalls(output io.Writer, list CallList) error {
	err := writeTable(output, "START DURATION ROOM IDENTITY NAME ONGOING STALL DOWNLINK_LOSS UPLINK_LOSS RTT CAUSE FINDINGS", list.Calls, func(call Call) []any {
		summary := call.Summary
		return []any{
			summary.StartTime.Format(time.RFC3339), (time.Duration(summary.DurationMillis) * time.Millisecond).Round(time.Second),
			call.Room, call.Identity, call.Name, call.IsOngoing, formatFigure(summary.VideoStall, 100, "%.1f%%"),
			formatFigure(summary.Downlink.LossRate, 100, "%.1f%%"), formatFigure(summary.Uplink.LossRate, 100, "%.1f%%"),
			formatFigure(summary.RTTMillis, 1, "%.0fms"), summary.Cause, strings.ReplaceAll(strings.Join(summary.Findings, " "), `"`, "'"),
		}
	})
	if err == nil && list.HasMore {
		_, err = fmt.Fprintf(output, "Only the first %d are listed.\n", calls.MaxMatches)
	}
	if err == nil && len(list.SilentNodes) > 0 {
		_, err = fmt.Fprintf(output, "These nodes were not searched, because they do not answer: %s\n", strconv.Quote(strings.Join(list.SilentNodes, ", ")))
	}
	return err
}
