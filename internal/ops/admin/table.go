package admin

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/protocol"
)

// writeTable writes one line for each item. It escapes control characters, so a name cannot forge a line or steer the terminal.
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
	header := "NODE ADDRESS ZONE UP DRAINING MEMBERS STANDBY_RESERVE CAPACITY"
	hasRegions := slices.ContainsFunc(nodes, func(node gateway.NodeSummary) bool { return node.Region != "" })
	if hasRegions {
		header += " REGION"
	}
	return writeTable(output, header, nodes, func(node gateway.NodeSummary) []any {
		cells := []any{node.Name, node.Address, node.Zone, node.IsUp, node.Load.IsDraining}
		if node.IsUp {
			cells = append(cells, node.Load.ParticipantCount, node.Load.InheritedCount, node.Load.Capacity)
		} else {
			cells = append(cells, "", "", "")
		}
		if hasRegions {
			cells = append(cells, node.Region)
		}
		return cells
	})
}

// WriteStoreMembers writes the reply to GET store-members as text.
func WriteStoreMembers(output io.Writer, members []store.MemberStatus) error {
	return writeTable(output, "STORE_MEMBER UP", members, func(member store.MemberStatus) []any { return []any{member.Address, member.IsUp} })
}

// WriteTakeovers writes the reply to GET takeovers as text.
func WriteTakeovers(output io.Writer, takeovers []Takeover) error {
	err := writeTable(output, "TIME ROOM FROM TO PLANNED", takeovers, func(takeover Takeover) []any {
		return []any{takeover.Time.Format(time.RFC3339), takeover.Room, takeover.From, takeover.To, takeover.IsPlanned}
	})
	if err == nil && len(takeovers) == maxListedTakeovers {
		_, err = fmt.Fprintf(output, "Only the newest %d are listed.\n", maxListedTakeovers)
	}
	return err
}

// WriteRooms writes the reply to GET rooms as text.
func WriteRooms(output io.Writer, rooms []gateway.RoomSummary) error {
	return writeTable(output, "ROOM MEMBERS OWNER STANDBY DROPPED", rooms, func(room gateway.RoomSummary) []any {
		owners, standbys, dropped := []string{room.OwnerAddress}, []string{room.StandbyAddress}, slices.Clone(room.DroppedAddresses)
		for _, section := range room.Sections {
			owners, standbys = append(owners, section.OwnerAddress), append(standbys, section.StandbyAddress)
			dropped = append(dropped, section.DroppedAddresses...)
		}
		slices.Sort(dropped)
		return []any{room.Name, room.MemberCount, strings.Join(owners, ","), strings.Join(standbys, ","), strings.Join(slices.Compact(dropped), ",")}
	})
}

// WriteRoster writes the reply to GET members as text.
func WriteRoster(output io.Writer, roster Roster) error {
	err := writeTable(output, "ID IDENTITY NAME MICROPHONE CAMERA SCREEN STATE", roster.Members, func(member protocol.Member) []any {
		blocked, missing := member.BlockedSources, member.MissingRights
		state := listSetNames(map[string]bool{
			"host": member.IsHost, "waiting": member.IsWaiting, "audience": member.IsAudience, "hand": member.HandVersion != 0,
			"no-publish": missing.CanPublish, "no-subscribe": missing.CanSubscribe, "no-data": missing.CanSendData,
			"microphone-blocked": blocked.Microphone, "camera-blocked": blocked.Camera, "screen-blocked": blocked.Screen,
		})
		return []any{member.ID, member.Identity, member.Name, member.Publishing.Microphone, member.Publishing.Camera, member.Publishing.Screen, state}
	})
	room := roster.RoomState
	hasRecorder := slices.ContainsFunc(roster.Members, protocol.Member.IsRecorder)
	if state := listSetNames(map[string]bool{
		"recording": hasRecorder, "recording-interrupted": room.RecordingVersion != 0 && !hasRecorder || room.IsRecorderStalled,
		"locked": room.IsLocked, "waiting-room": room.HasWaitingRoom, "microphone-blocked": room.BlockedSources.Microphone,
		"camera-blocked": room.BlockedSources.Camera, "screen-blocked": room.BlockedSources.Screen,
	}); err == nil && state != "" {
		_, err = fmt.Fprintln(output, "Room:", state)
	}
	return err
}

// WriteAudiencePage writes the reply to GET audience as text.
func WriteAudiencePage(output io.Writer, page protocol.AudiencePage) error {
	err := WriteRoster(output, Roster{Members: page.Members})
	if err == nil && page.Next != 0 {
		_, err = fmt.Fprintf(output, "The next page needs --after %d.\n", page.Next)
	}
	return err
}

// listSetNames joins the names whose flag is true, in order.
func listSetNames(flags map[string]bool) string {
	maps.DeleteFunc(flags, func(_ string, isSet bool) bool { return !isSet })
	return strings.Join(slices.Sorted(maps.Keys(flags)), ",")
}

// WriteQuality writes the reply to GET quality as text.
func WriteQuality(output io.Writer, quality Quality) error {
	if !quality.IsMediaConnected {
		_, err := fmt.Fprintln(output, strings.Join(quality.Findings, "\n"))
		return err
	}
	formatLink := func(throughput, estimate *bwe.Bitrate, lossRate *float64) string {
		return fmt.Sprintf("throughput %s, loss %s, estimated capacity %s",
			formatFigure(throughput, 1e-3, "%.0f kbps"), formatFigure(lossRate, 100, "%.1f%%"), formatFigure(estimate, 1e-3, "%.0f kbps"))
	}
	fmt.Fprintf(output, "%s\n\nDownlink: %s\nUplink: %s\nRound trip: %s\n\n", strings.Join(quality.Findings, "\n"),
		formatLink(quality.DownlinkThroughput, quality.DownlinkEstimate, quality.DownlinkLossRate),
		formatLink(quality.UplinkThroughput, quality.UplinkEstimate, quality.UplinkLossRate), formatFigure(quality.RTTMillis, 1, "%.0f ms"))
	return writeTable(output, "SENDER SOURCE REQUESTED FORWARDED PAUSED LIMIT", quality.Tiles, func(tile Tile) []any {
		return []any{tile.MemberID, tile.Source, tile.RequestedHeight, tile.ForwardedHeight, tile.Paused, tile.Limit}
	})
}

func formatFigure[Number ~int64 | ~float64](figure *Number, scale float64, format string) string {
	if figure == nil {
		return "unknown"
	}
	return fmt.Sprintf(format, float64(*figure)*scale)
}

// WriteConfirmation writes the reply to a POST as text.
func WriteConfirmation[Reply any](output io.Writer, _ Reply) error {
	_, err := fmt.Fprintln(output, "Done.")
	return err
}

// WriteDrainStart writes the reply to POST drain as text.
func WriteDrainStart(output io.Writer, _ struct{}) error {
	_, err := fmt.Fprintln(output, "The drain has started. `steadycall admin nodes` shows the members that the node still has.")
	return err
}

// WriteRetiredNodes writes the reply to POST retire as text.
func WriteRetiredNodes(output io.Writer, nodes []gateway.NodeIdentity) error {
	return writeTable(output, "RETIRED ADDRESS ZONE", nodes, listIdentityCells)
}

// WriteGeneration writes the reply to GET generation as text.
func WriteGeneration(output io.Writer, status gateway.GenerationStatus) error {
	text := status.Wait
	if status.IsOpen {
		text = strings.TrimSpace(fmt.Sprintf("Generation %s is open. %s", status.ID, status.Wait))
	}
	if !status.MinIssueTime.IsZero() {
		condition := "are undated or were issued before"
		if status.AcceptsUndatedTokens {
			condition = "are dated before"
		}
		text += fmt.Sprintf(" It refuses access tokens that %s %s.", condition, status.MinIssueTime.Format(time.RFC3339))
	}
	if _, err := fmt.Fprintln(output, text); err != nil || len(status.LostNodes) == 0 {
		return err
	}
	return writeTable(output, "LOST_NODE ADDRESS ZONE", status.LostNodes, listIdentityCells)
}

func listIdentityCells(node gateway.NodeIdentity) []any {
	return []any{node.Name, node.Address, node.Zone}
}
