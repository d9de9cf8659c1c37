package admin

import (
	"strings"
	"unicode/utf8"

	"github.com/curvato/steadycall/internal/cluster/membersearch"
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/protocol"
)

// SearchResult is the reply to GET find.
type SearchResult struct {
	// Matches holds the best 100 of MatchCount.
	Matches    []Match `json:"matches"`
	MatchCount int     `json:"matchCount"`
	// IsComplete is false if the members of some nodes, which SilentNodes names, could not be searched.
	IsComplete  bool     `json:"complete"`
	SilentNodes []string `json:"silentNodes"`
}

// Match is a member that GET find has found.
type Match struct {
	Room     string `json:"room"`
	Identity string `json:"identity"`
	Name     string `json:"name"`
}

func findMembers(core *gateway.Gateway, values []string, done reply) {
	text := strings.TrimSpace(values[0])
	if text == "" || len(text) > protocol.MaxNameBytes || !utf8.ValidString(text) {
		done(nil, newBadRequest("text has %d bytes, expected 1 to %d bytes of valid UTF-8", len(text), protocol.MaxNameBytes))
		return
	}
	core.InspectNodes(wire.NodeQuery{SearchText: text}, func(inspection gateway.Inspection) {
		result := SearchResult{Matches: []Match{}, IsComplete: inspection.IsComplete, SilentNodes: inspection.SilentNodes}
		var reported []wire.MemberMatch
		omittedCount := 0
		for _, report := range inspection.Reports {
			reported = append(reported, report.Matches...)
			omittedCount += report.MatchCount - len(report.Matches)
		}
		best, reportedCount := membersearch.SelectBest(reported)
		result.MatchCount = reportedCount + omittedCount
		for _, match := range best {
			result.Matches = append(result.Matches, Match{match.Room, match.Identity, match.Name})
		}
		done(result, nil)
	})
}
