package monitoring

import (
	"context"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/curvato/steadycall/internal/ops/config"
	"github.com/curvato/steadycall/internal/platform/latency"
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
	writer := MetricWriter{metrics: metrics}
	writer.WriteFlag("healthy", "Whether the event loop answers.", err == nil)
	if err != nil {
		return
	}
	writer.WriteFlag("ready", "Whether the process can take new work.", status.IsReady)
	writer.WriteMetric("certificate_expiry_timestamp_seconds", "End of the cluster certificate's validity.",
		float64(status.CertificateExpiry.Unix()))
	if !status.PublicCertificateExpiry.IsZero() {
		writer.WriteMetric("public_certificate_expiry_timestamp_seconds",
			"End of the validity of the certificate that clients see.", float64(status.PublicCertificateExpiry.Unix()))
	}
	if status.Store == nil {
		writer.WriteFlag("store_reachable", "Whether a store member with a quorum answers.", status.IsStoreReachable)
	}
	for _, role := range []RoleStatus{status.Store, status.Gateway, status.SFU} {
		if role != nil {
			role.WriteMetrics(writer)
		}
	}
}

// MetricWriter emits the metrics of one scrape.
type MetricWriter struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

// CloneWithLabel returns a MetricWriter that adds a label to each metric.
func (w MetricWriter) CloneWithLabel(name, value string) MetricWriter {
	labels := prometheus.Labels{name: value}
	maps.Copy(labels, w.labels)
	return MetricWriter{w.metrics, labels}
}

// WriteMetric emits a counter if name ends in _total, and a gauge otherwise.
func (w MetricWriter) WriteMetric(name, help string, value float64) {
	valueType := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		valueType = prometheus.CounterValue
	}
	w.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("steadycall_"+name, help, nil,
		w.labels), valueType, value)
}

// WriteFlag emits a gauge of 0 or 1.
func (w MetricWriter) WriteFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.WriteMetric(name, help, value)
}

// WriteHistogram emits a histogram in seconds.
func (w MetricWriter) WriteHistogram(name, help string, histogram *latency.Histogram) {
	buckets := map[float64]uint64{}
	var count uint64
	for index, bucketCount := range histogram.Counts[:latency.BoundCount] {
		count += bucketCount
		buckets[latency.GetBound(index).Seconds()] = count
	}
	w.WriteBuckets(name, help, histogram.GetCount(), histogram.Sum.Seconds(), buckets)
}

// WriteBuckets emits a histogram from the cumulative count at each upper bound.
func (w MetricWriter) WriteBuckets(name, help string, count uint64, sum float64, buckets map[float64]uint64) {
	description := prometheus.NewDesc("steadycall_"+name, help, nil, w.labels)
	w.metrics <- prometheus.MustNewConstHistogram(description, count, sum, buckets)
}

// wordBoundary matches the positions at which a Go name's words start, except the first.
var wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])|([A-Z])([A-Z][a-z])`)

// WriteCounters emits each uint64 field of the struct counters, with its name in snake case as the value of label.
func (w MetricWriter) WriteCounters(name, help, label string, counters any) {
	for field, value := range reflect.ValueOf(counters).Fields() {
		if value.Kind() == reflect.Uint64 {
			w.CloneWithLabel(label, strings.ToLower(wordBoundary.ReplaceAllString(field.Name,
				"${1}${3}_${2}${4}"))).WriteMetric(name, help, float64(value.Uint()))
		}
	}
}
