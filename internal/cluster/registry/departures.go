package registry

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/sorted"
	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// DepartureRetention is how long operators are shown a node that has left the registry. It covers a night.
const DepartureRetention = 24 * time.Hour

// Departure records that a node left the registry. It is for display only.
type Departure struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// IsDrained means that the node unregistered itself. Otherwise a gateway found it dead.
	IsDrained bool `json:"drained"`
	// Time is wall time.
	Time eventloop.Time `json:"time"`
}

// NewDepartureTransaction is NewDeleteTransaction that also records the Departure.
func NewDepartureTransaction(node *Node, isDrained bool, wallTime eventloop.Time) store.Transaction {
	transaction := NewDeleteTransaction(node)
	departure := Departure{Name: node.Name, Address: node.Address, Zone: node.Zone, IsDrained: isDrained, Time: wallTime}
	transaction.Then = append(transaction.Then, schema.NewPut(schema.GetDepartureKey(node.Address), departure))
	return transaction
}

// Departures is a process's copy of the latest Departure of each address. It keeps its content during a store outage.
type Departures struct {
	loop    *eventloop.Loop
	source  store.Store
	entries sorted.Map[string, *Departure]
}

// WatchDepartures returns the Departures of source.
func WatchDepartures(loop *eventloop.Loop, source store.Store) *Departures {
	departures := &Departures{loop: loop, source: source}
	source.Watch(schema.DeparturePrefix, departures.handleEvent)
	loop.RunEvery(time.Hour, departures.deleteExpired)
	return departures
}

// ListRecent returns the departures within DepartureRetention, including those of nodes that have registered again.
func (d *Departures) ListRecent() (recent []*Departure) {
	for _, departure := range d.entries.ListValues() {
		if !d.hasExpired(departure) {
			recent = append(recent, departure)
		}
	}
	return recent
}

func (d *Departures) hasExpired(departure *Departure) bool {
	return d.loop.GetWallTime().Sub(departure.Time) > DepartureRetention
}

func (d *Departures) handleEvent(event store.WatchEvent) {
	if event.IsSnapshot {
		d.entries = sorted.Map[string, *Departure]{}
	}
	for _, key := range event.Deleted {
		d.entries.Delete(key)
	}
	for _, entry := range event.Updated {
		if departure, err := schema.Decode[Departure](entry); err == nil {
			d.entries.Put(entry.Key, &departure)
		}
	}
}

// deleteExpired keeps the store bounded. The next run retries a failure.
func (d *Departures) deleteExpired() {
	var deletions []store.Operation
	for _, departure := range d.entries.ListValues() {
		if d.hasExpired(departure) && len(deletions) < store.MaxOperations {
			deletions = append(deletions, store.Operation{Kind: store.Delete, Key: schema.GetDepartureKey(departure.Address)})
		}
	}
	if len(deletions) > 0 {
		d.source.Execute(store.Transaction{Then: deletions}, func(store.Result, error) {})
	}
}
