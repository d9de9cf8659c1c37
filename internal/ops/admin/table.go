package admin

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store/etcdstore"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/protocol"
)

// writeTable writes one line for each item. It escapes control characters, so a name cannot forge a line or steer the
// terminal.
func writeTable[Item any](output io.Writer, headings string, items []Item, listCells func(Item) []any) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.ReplaceAll(headings, " ", "\t"))
	for _, item := range items {
		var cells []string
		for _, cell := range listCells(item) {
			quoted := strconv.Quote(fmt.Sprint(cell))
			cells = append(cells, cmp.Or(quoted[1:len(quoted)-1], "-"))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

// WriteNodes writes the reply to GET nodes as text.
func WriteNodes(output io.Writer, nodes []gateway.NodeSummary) error {
	headings := "NODE ADDRESS ZONE STATE MEMBERS STANDBY_RESERVE CAPACITY"
	return writeTable(output, headings, nodes, func(node gateway.NodeSummary) []any {
		state := string(node.State)
		if node.State == gateway.NodeQuarantined {
			state += ":" + string(node.Load.Quarantine)
		}
		cells := []any{node.Name, node.Address, node.Zone, state}
		if !node.IsUp {
			return append(cells, "", "", "")
		}
		return append(cells, node.Load.ParticipantCount, node.Load.InheritedCount, node.Load.Capacity)
	})
}

// WriteStores writes the reply to GET stores as text.
func WriteStores(output io.Writer, members []etcdstore.MemberHealth) error {
	return writeTable(output, "ADDRESS SERVING CAUSE", members, func(member etcdstore.MemberHealth) []any {
		return []any{member.Address, member.IsServing, member.Error}
	})
}

// WriteOverview writes the totals and the gateways of the reply to GET overview as text.
func WriteOverview(output io.Writer, overview Overview) error {
	var memberCount, mediaCount, protectedCount int
	for _, room := range overview.Rooms {
		memberCount += room.MemberCount
		if room.Protection != nil {
			mediaCount += room.Protection.MediaCount
			protectedCount += room.Protection.ProtectedCount
		}
	}
	if overview.StoreError != "" {
		fmt.Fprintf(output, "The store cannot be read: %s\n", overview.StoreError)
	}
	if !overview.HasAllRooms || len(overview.SilentNodes) > 0 {
		fmt.Fprintf(output, "The totals may be incomplete. Nodes without a report: %q\n", overview.SilentNodes)
	}
	fmt.Fprintf(output, "Rooms: %d\nMembers: %d\nReached by a standby: %d of %d\n\n",
		len(overview.Rooms), memberCount, protectedCount, mediaCount)
	return writeTable(output, "GATEWAY UP MEMBERS", overview.Gateways, func(summary GatewayOverview) []any {
		return []any{summary.Address, summary.IsUp, summary.MemberCount}
	})
}

// WriteSearchResult writes the reply to GET find as text.
func WriteSearchResult(output io.Writer, result SearchResult) error {
	if !result.IsComplete {
		fmt.Fprintf(output, "Members may be missing. Nodes without a report: %q\n", result.SilentNodes)
	}
	if result.MatchCount > len(result.Matches) {
		fmt.Fprintf(output, "These are the first %d of %d matches.\n", len(result.Matches), result.MatchCount)
	}
	return writeTable(output, "IDENTITY NAME ROOM", result.Matches, func(match Match) []any {
		return []any{match.Identity, match.Name, match.Room}
	})
}

// WriteTakeovers writes the reply to GET takeovers as text.
func WriteTakeovers(output io.Writer, takeovers []Takeover) error {
	return writeTable(output, "TIME ROOM FROM TO PLANNED", takeovers, func(takeover Takeover) []any {
		return []any{takeover.Time.Format(time.RFC3339), takeover.Room, takeover.From, takeover.To, takeover.IsPlanned}
	})
}

// WriteRooms writes the reply to GET rooms as text.
func WriteRooms(output io.Writer, rooms []gateway.RoomSummary) error {
	return writeTable(output, "ROOM MEMBERS OWNER STANDBY", rooms, func(room gateway.RoomSummary) []any {
		return []any{room.Name, room.MemberCount, room.OwnerAddress, room.StandbyAddress}
	})
}

// WriteRoster writes the reply to GET members as text.
func WriteRoster(output io.Writer, roster Roster) error {
	return writeTable(output, "ID IDENTITY NAME MICROPHONE CAMERA SCREEN",
		roster.Members, func(member protocol.Member) []any {
			return []any{
				member.ID, member.Identity, member.Name, member.Publishing.Microphone, member.Publishing.Camera,
				member.Publishing.Screen,
			}
		})
}

// WriteQuality writes the reply to GET quality as text.
func WriteQuality(output io.Writer, quality Quality) error {
	_, err := fmt.Fprintln(output, strings.Join(quality.Findings, "\n"))
	if !quality.IsMediaConnected {
		return err
	}
	fmt.Fprintf(output, "\nDownlink: %s, %.1f%% loss\nUplink: %s, %.1f%% loss\nRound trip: %d ms\n\n",
		formatCapacity(quality.DownlinkEstimate), 100*quality.DownlinkLossRate,
		formatCapacity(quality.UplinkBitrate), 100*quality.UplinkLossRate, quality.RTTMillis)
	return writeTable(output, "SENDER SOURCE REQUESTED FORWARDED PAUSED", quality.Tiles, func(tile Tile) []any {
		return []any{tile.MemberID, tile.Source, tile.RequestedHeight, tile.ForwardedHeight, tile.Paused}
	})
}

func formatCapacity(estimate bwe.Bitrate) string {
	if estimate == 0 {
		return "unknown capacity"
	}
	return fmt.Sprintf("%d kbps estimated", estimate/bwe.Kbps)
}

// WriteConfirmation writes the reply to a POST as text.
func WriteConfirmation(output io.Writer, _ struct{}) error {
	_, err := fmt.Fprintln(output, "Done.")
	return err
}
