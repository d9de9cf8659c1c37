package mediaserver

import (
	"context"
	"sync"

	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/transport/ice"
)

func (s *Server) startStreams(ctx context.Context, group *sync.WaitGroup) {
	if listener := s.config.TCPListener; listener != nil {
		group.Go(func() { s.streams.ServeTCP(ctx, listener) })
	}
	if listener := s.config.TLSListener; listener != nil {
		group.Go(func() { s.streams.ServeTURN(ctx, listener, s.config.TLSPeerAddress) })
	}
}

// handleStreamPacket passes a connection's first check to worker 0, which redirects it by its username.
func (s *Server) handleStreamPacket(source ice.Endpoint, packet []byte) {
	shardIndex, _ := s.routes.findShard(source)
	s.shards[shardIndex].enqueuePacket(source, eventloop.ReadClock(), packet)
}
