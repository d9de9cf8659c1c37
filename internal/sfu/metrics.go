package sfu

import (
	"strconv"

	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/ops/monitoring"
	"github.com/curvato/steadycall/internal/ops/quality"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// nodeMetrics implements monitoring.RoleStatus.
type nodeMetrics control.Status

func (status nodeMetrics) WriteMetrics(w monitoring.MetricWriter) {
	protectedCount := 0
	for _, room := range status.OwnedRooms {
		protectedCount += room.ProtectedCount
	}
	w.WriteFlag("sfu_draining", "Whether the node is moving its calls away.", status.IsDraining)
	for _, cause := range []wire.QuarantineCause{wire.CausePacketLoss, wire.CauseUnreachable, wire.CauseStalls} {
		w.CloneWithLabel("cause", string(cause)).WriteFlag("sfu_quarantined",
			"Whether the node gives up its rooms because it serves them badly.", status.Load.Quarantine == cause)
	}
	w.WriteMetric("sfu_participants", "Members of the rooms that the node owns.", float64(status.ParticipantCount))
	w.WriteMetric("sfu_protected_participants", "Participants with a checked path to a standby.",
		float64(protectedCount))
	w.WriteMetric("sfu_capacity_participants", "Participants that the node can carry.", float64(status.Load.Capacity))
	w.WriteMetric("sfu_free_participants", "Capacity left after the rooms' growth and standby duty.",
		float64(status.Load.GetFreeCount()))
	w.WriteMetric("sfu_refusals_total", "Rooms and joins refused for lack of capacity.", float64(status.RefusalCount))
	w.WriteMetric("sfu_rejoins_total", "Media sessions replaced by new ones.", float64(status.RejoinCount))
	w.WriteMetric("sfu_owned_rooms", "Rooms that the node owns.", float64(len(status.OwnedRooms)))
	w.WriteMetric("sfu_standby_rooms", "Rooms for which the node is the standby.", float64(len(status.StandbyRooms)))
	w.WriteMetric("sfu_takeovers_total", "Rooms taken from a failed owner.", float64(status.TakeoverCount))
	w.WriteMetric("sfu_handovers_total", "Rooms received in a planned move.", float64(status.HandoverCount))
	writeQualityMetrics(w, &status.Quality)
	for index := range status.Workers {
		writeWorkerMetrics(w.CloneWithLabel("worker", strconv.Itoa(index)), &status.Workers[index])
	}
	w.WriteCounters("webhook_events_total", "Webhook events, by outcome.", "outcome", status.WebhookEvents)
	w.WriteMetric("webhook_backlog_events", "Webhook events that wait for delivery.",
		float64(status.WebhookBacklogCount))
	w.WriteMetric("webhook_backlog_age_seconds", "Age of the oldest undelivered webhook event.",
		status.WebhookBacklogAge.Seconds())
}

func writeWorkerMetrics(w monitoring.MetricWriter, worker *mediaplane.ProbeReply) {
	w.WriteMetric("sfu_busy_seconds_total", "Time that the worker has spent not waiting.", worker.BusyTime.Seconds())
	w.WriteMetric("sfu_shedding_level", "Video quality given up for lack of CPU, from 0 (none) to 8 (audio only).",
		worker.SheddingLevel)
	w.WriteHistogram("sfu_residence_seconds",
		"Time from a datagram's arrival until what it caused was sent, without pacing.",
		&worker.ResidenceTimes)
	w.WriteMetric("sfu_received_packets_total", "Datagrams received.", float64(worker.PacketsIn))
	w.WriteMetric("sfu_sent_packets_total", "Datagrams sent.", float64(worker.PacketsOut))
	w.WriteMetric("sfu_received_bytes_total", "Bytes received.", float64(worker.BytesIn))
	w.WriteMetric("sfu_sent_bytes_total", "Bytes sent.", float64(worker.BytesOut))
	w.WriteMetric("sfu_relayed_bytes_total", "Bytes relayed to other nodes.", float64(worker.RelayBytesOut))
	w.WriteCounters("sfu_dropped_packets_total", "Datagrams discarded, by cause.", "cause", worker.Dropped)
	w.WriteCounters("sfu_forwarding_events_total", "Events in the forwarder, by kind.", "kind", worker.Forwarding)
}

func writeQualityMetrics(w monitoring.MetricWriter, histograms *quality.Histograms) {
	const (
		stallHelp = "Share of each ended call's tile time that stalled, as estimated by the node or measured by the client."
		joinHelp  = "Time to media: at the node from the join's commit, at the client from the start of its connection."
		gapHelp   = "Time from a node's failure until the next node had a media path, for each member."
	)
	writeHistogram := func(w monitoring.MetricWriter, name, help string, histogram *quality.Histogram) {
		w.WriteBuckets(name, help, histogram.Count, histogram.Sum, histogram.GetBuckets())
	}
	node, client := w.CloneWithLabel("source", "node"), w.CloneWithLabel("source", "client")
	writeHistogram(node, "call_video_stall_ratio", stallHelp, &histograms.NodeStall)
	writeHistogram(client, "call_video_stall_ratio", stallHelp, &histograms.ClientStall)
	writeHistogram(node, "call_join_seconds", joinHelp, &histograms.NodeJoinTime)
	writeHistogram(client, "call_join_seconds", joinHelp, &histograms.ClientJoinTime)
	writeHistogram(w, "call_failover_gap_seconds", gapHelp, &histograms.FailoverGap)
}
