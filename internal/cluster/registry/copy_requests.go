package registry

import (
	"net/url"
	"slices"
	"strconv"

	"github.com/curvato/steadycall/internal/cluster/schema"
	"github.com/curvato/steadycall/internal/cluster/store"
)

// roomsPerRequest keeps a request under about 130 KB. A larger one needs fewer writes, and misses the store's deadline on a slow link.
const roomsPerRequest = 1000

// NewCopyRequests returns the transactions by which the node at senderAddress asks recipient to load rooms from the store.
// They do nothing once recipient is unregistered, since that deletes its requests.
func NewCopyRequests(senderAddress string, recipient *Node, rooms []string) (transactions []store.Transaction) {
	for page := range slices.Chunk(rooms, roomsPerRequest) {
		key := schema.GetCopyRequestPrefix(recipient.Address) + url.PathEscape(senderAddress) + "/" + strconv.Itoa(len(transactions))
		transactions = append(transactions, store.Transaction{If: []store.Condition{recipient.version}, Then: []store.Operation{schema.NewPut(key, page)}})
	}
	return transactions
}
