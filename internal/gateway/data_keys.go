package gateway

import (
	"github.com/curvato/steadycall/internal/cluster/datakey"
	"github.com/curvato/steadycall/internal/cluster/wire"
)

// A gateway uses no key for data messages. It keeps them for the nodes that start with another certificate.

// compareDataKeys takes the digest in a node's heartbeat reply. The node answers the gateway's keys with its own.
func (l *nodeLink) compareDataKeys(digest uint64) {
	if g := l.gateway; digest != g.dataKeyDigest {
		g.config.Network.Send(l.peer.Address, &wire.Envelope{DataKeys: &wire.DataKeys{Keys: g.dataKeys}})
	}
}

func (g *Gateway) addDataKeys(keys datakey.Set) {
	g.dataKeys = g.dataKeys.Merge(keys)
	g.dataKeyDigest = g.dataKeys.GetDigest()
}
