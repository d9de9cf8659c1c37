package memstore

import (
	"time"

	"github.com/curvato/steadycall/internal/cluster/store"
	"github.com/curvato/steadycall/internal/platform/eventloop"
)

// Client is a store.Store that never fails, and answers after one millisecond on Loop.
type Client struct {
	*Database
	Loop *eventloop.Loop
}

// Execute implements store.Store.
func (c Client) Execute(transaction store.Transaction, done func(store.Result, error)) {
	c.Loop.RunAfter(time.Millisecond, func() { done(c.Apply(transaction), nil) })
}
