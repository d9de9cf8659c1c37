package monitoring

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/curvato/steadycall/internal/cluster/calls"
	"github.com/curvato/steadycall/internal/cluster/store/member"
	"github.com/curvato/steadycall/internal/gateway"
	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/platform/latency"
	"github.com/curvato/steadycall/internal/sfu/control"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/protocol"
)

func newMetricsHandler(role config.Role, source Source) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector{source})
	gatherers := prometheus.Gatherers{registry}
	if role == config.RoleStore {
		// etcd registers its metrics globally, beside those of the Go runtime and the process.
		gatherers = append(gatherers, prometheus.DefaultGatherer)
	} else {
		registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	}
	return promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{})
}

// statusCollector derives the metrics from a Status at each scrape, so the cores know nothing of Prometheus.
type statusCollector struct{ source Source }

// Describe describes nothing, which makes the collector unchecked.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	status, err := c.source.getStatus(context.Background())
	writer := metricWriter{metrics: metrics}
	writer.writeFlag("healthy", "Whether the event loop answers.", err == nil)
	if err != nil {
		return
	}
	writer.writeFlag("ready", "Whether the process can take new work.", status.IsReady)
	if status.Region != "" {
		writer.cloneWithLabel("node_region", status.Region).writeFlag("region_info", "The region of the process.", true)
	}
	writer.writeMetric("certificate_expiry_timestamp_seconds", "Earliest expiry of the cluster certificate, its authority and the certificate for an external etcd.", float64(status.CertificateExpiry.Unix()))
	if !status.PublicCertificateExpiry.IsZero() {
		writer.writeMetric("public_certificate_expiry_timestamp_seconds", "Expiry of the certificate that clients see.", float64(status.PublicCertificateExpiry.Unix()))
	}
	if status.Store != nil {
		writer.writeStore(status.Store)
		return
	}
	writer.writeFlag("store_reachable", "Whether a store member with a quorum answers.", status.IsStoreReachable)
	writer.writeFlag("generation_waiting", "Whether joins wait for the nodes' reports after a loss or restart of the store.", status.getGenerationWait() != "")
	if status.Gateway != nil {
		writer.writeGateway(status.Gateway)
		return
	}
	writer.writeNode(status.SFU)
	writer.writeCounters("store_failed_writes_total", "Requests with writes that have failed at the store, by cause.", "cause", status.StoreWriteFailures)
	writer.writeCounters("webhook_events_total", "Webhook events, by outcome.", "outcome", status.Webhooks)
}

type metricWriter struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (w metricWriter) cloneWithLabel(name, value string) metricWriter {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, w.labels)
	return metricWriter{w.metrics, labels}
}

// writeMetric emits a counter if name ends in _total, and a gauge otherwise.
func (w metricWriter) writeMetric(name, help string, value float64) {
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		valueType = prometheus.CounterValue
	}
	w.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("steadycall_"+name, help, nil, w.labels), valueType, value)
}

func (w metricWriter) writeFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeMetric(name, help, value)
}

func (w metricWriter) writeHistogram(name, help string, histogram *latency.Histogram) {
	buckets := map[float64]uint64{}
	var count uint64
	for index, bucketCount := range histogram.Counts[:latency.BoundCount] {
		count += bucketCount
		buckets[latency.GetBound(index).Seconds()] = count
	}
	w.metrics <- prometheus.MustNewConstHistogram(prometheus.NewDesc("steadycall_"+name, help, nil, w.labels), histogram.GetCount(), histogram.Sum.Seconds(), buckets)
}

// wordBoundary matches the positions at which a Go name's words start, except the first.
var wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])|([A-Z])([A-Z][a-z])`)

// writeCounters emits each uint64 field of the struct counters, with its name in snake case as the value of label.
func (w metricWriter) writeCounters(name, help, label string, counters any) {
	for field, value := range reflect.ValueOf(counters).Fields() {
		if value.Kind() == reflect.Uint64 {
			w.cloneWithLabel(label, strings.ToLower(wordBoundary.ReplaceAllString(field.Name, "${1}${3}_${2}${4}"))).writeMetric(name, help, float64(value.Uint()))
		}
	}
}

func (w metricWriter) writeStore(status *member.Status) {
	w.writeFlag("store_leader", "Whether this member leads.", status.IsLeader)
	w.writeMetric("store_members", "Members in store.endpoints.", float64(status.MemberCount))
	w.writeMetric("store_voters", "Voting members, as this member knows them.", float64(status.VoterCount))
	w.writeMetric("store_database_bytes", "Size of the database file.", float64(status.DatabaseBytes))
}

func (w metricWriter) writeGateway(status *gateway.Status) {
	w.writeMetric("gateway_connections", "Open signalling connections.", float64(status.ConnectionCount))
	w.writeMetric("gateway_nodes", "Forwarding nodes that answer.", float64(status.NodeCount))
	w.writeFlag("gateway_region_conflict", "Whether the settings node.region and node.zone contradict each other.", status.RegionProblem != "")
	for _, node := range status.LostNodes {
		labelled := w.cloneWithLabel("node", node.Name).cloneWithLabel("address", node.Address).cloneWithLabel("node_zone", node.Zone)
		if node.Region != "" {
			labelled = labelled.cloneWithLabel("node_region", node.Region)
		}
		labelled.writeFlag("gateway_lost_node", "A forwarding node that does not answer and is not retired.", true)
	}
	// An alert sees no increase in a series that starts with the first refusal.
	errorCounts := map[protocol.ErrorCode]uint64{protocol.ErrorNoCapacity: 0}
	maps.Copy(errorCounts, status.ErrorCounts)
	for code, count := range errorCounts {
		w.cloneWithLabel("code", string(code)).writeMetric("gateway_errors_total", "Errors that the gateway has sent to clients, by code.", float64(count))
	}
}

func (w metricWriter) writeNode(status *control.Status) {
	protectedCount, mediaCount := 0, 0
	for _, room := range status.OwnedRooms {
		protectedCount += room.ProtectedCount
		mediaCount += room.MediaCount
	}
	capacity, freeCount := status.Load.Capacity, status.Load.GetAdmissibleCount()
	if !status.IsReady {
		capacity, freeCount = 0, 0
	}
	w.writeFlag("sfu_draining", "Whether the node is moving its calls away.", status.IsDraining)
	w.writeMetric("sfu_participants", "Members of the rooms that the node owns.", float64(status.ParticipantCount))
	w.writeMetric("sfu_media_participants", "Participants that have not joined as signalling-only.", float64(mediaCount))
	w.writeMetric("sfu_protected_participants", "Participants with a checked path to a standby.", float64(protectedCount))
	w.writeMetric("sfu_capacity_participants", "Participants that the node can carry; 0 while it is not ready.", float64(capacity))
	w.writeMetric("sfu_free_participants", "Capacity that new rooms can use now, after the rooms' growth and standby duty.", float64(freeCount))
	w.writeMetric("sfu_undated_tokens_total", "Joins refused after a loss of the store, because their tokens have no iat.", float64(status.UndatedTokenCount))
	w.writeMetric("sfu_refusals_total", "Rooms and joins refused for lack of capacity.", float64(status.RefusalCount))
	w.writeMetric("sfu_rejoins_total", "Media sessions replaced by new ones.", float64(status.RejoinCount))
	w.writeMetric("sfu_relay_unreachable_peers", "Live peers with which UDP at sfu.relay_advertise fails.", float64(len(status.RelayUnreachablePeers)))
	w.writeMetric("sfu_owned_rooms", "Rooms that the node owns.", float64(len(status.OwnedRooms)))
	w.writeMetric("sfu_standby_rooms", "Rooms for which the node is the standby.", float64(len(status.StandbyRooms)))
	w.writeMetric("sfu_takeovers_total", "Rooms taken from a failed owner.", float64(status.TakeoverCount))
	w.writeMetric("sfu_handovers_total", "Rooms received in a planned move.", float64(status.HandoverCount))
	w.writeCalls(&status.Calls)
	for index := range status.Workers {
		w.cloneWithLabel("worker", strconv.Itoa(index)).writeWorker(&status.Workers[index])
	}
}

func (w metricWriter) writeCalls(metrics *calls.Metrics) {
	for index, cause := range calls.Causes {
		w.cloneWithLabel("cause", string(cause)).writeMetric("calls_total", "Calls that have ended, by what limited them most.", float64(metrics.CauseCounts[index]))
	}
	const stallHelp, lossHelp = "Stalled share of a call's video, as the node estimates it or the client reports it.", "Lost share of a call's packets."
	w.cloneWithLabel("source", "node").writeCallHistogram("call_video_stall_ratio", stallHelp, &metrics.NodeStall)
	w.cloneWithLabel("source", "client").writeCallHistogram("call_video_stall_ratio", stallHelp, &metrics.ClientStall)
	w.cloneWithLabel("direction", "downlink").writeCallHistogram("call_packet_loss_ratio", lossHelp, &metrics.DownlinkLoss)
	w.cloneWithLabel("direction", "uplink").writeCallHistogram("call_packet_loss_ratio", lossHelp, &metrics.UplinkLoss)
	w.writeCallHistogram("call_audio_loss_ratio", "Concealed share of a call's audio, as the client reports it.", &metrics.AudioLoss)
	w.writeCallHistogram("call_round_trip_seconds", "Mean round trip of a call.", &metrics.RTT)
	w.writeCallHistogram("call_failover_gap_seconds", "Mean time of a call from a node's failure until a path to the next node.", &metrics.FailoverGap)
}

func (w metricWriter) writeCallHistogram(name, help string, histogram *calls.Histogram) {
	if histogram.Bounds == nil {
		return
	}
	buckets := map[float64]uint64{}
	for index, bound := range histogram.Bounds {
		buckets[bound] = histogram.Counts[index]
	}
	w.metrics <- prometheus.MustNewConstHistogram(prometheus.NewDesc("steadycall_"+name, help, nil, w.labels), histogram.Count, histogram.Sum, buckets)
}

func (w metricWriter) writeWorker(worker *mediaplane.ProbeReply) {
	w.writeMetric("sfu_busy_seconds_total", "Time that the worker has spent not waiting.", worker.BusyTime.Seconds())
	w.writeMetric("sfu_shedding_level", "Video quality given up for lack of CPU, from 0 (none) to 8 (audio only).", worker.SheddingLevel)
	w.writeHistogram("sfu_residence_seconds", "Time from a datagram's arrival until what it caused was sent, without pacing.", &worker.ResidenceTimes)
	w.writeMetric("sfu_received_packets_total", "Datagrams received.", float64(worker.PacketsIn))
	w.writeMetric("sfu_sent_packets_total", "Datagrams sent.", float64(worker.PacketsOut))
	w.writeMetric("sfu_received_bytes_total", "Bytes received.", float64(worker.BytesIn))
	w.writeMetric("sfu_sent_bytes_total", "Bytes sent.", float64(worker.BytesOut))
	w.writeCounters("sfu_dropped_packets_total", "Datagrams discarded, by cause.", "cause", worker.Dropped)
	w.writeCounters("sfu_forwarding_events_total", "Events in the forwarder, by kind.", "kind", worker.Forwarding)
}
