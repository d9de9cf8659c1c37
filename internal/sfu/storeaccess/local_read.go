package storeaccess

import (
	"github.com/curvato/steadycall/internal/cluster/generation"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// GetLocalReader returns a Store for reads with store.Transaction.IsLocalRead. They fail unless they come from the
// open generation's store. They prove neither a quorum nor a rollback, so the Access does not observe them.
func (s *Access) GetLocalReader() store.Store { return localReader{s} }

type localReader struct{ *Access }

func (r localReader) Execute(transaction store.Transaction, done func(store.Result, error)) {
	transaction.IsLocalRead = true
	r.path.Store.Execute(transaction, func(result store.Result, err error) {
		if err == nil && !r.IsVerifiedStore(result.StoreID) {
			result, err = store.Result{}, generation.ErrPending
		}
		done(result, err)
	})
}
