package mediaserver

import (
	"net/netip"
	"sync/atomic"

	"github.com/curvato/steadycall/internal/platform/csprng"
	"github.com/curvato/steadycall/internal/platform/latency"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/sfu/worker"
	"github.com/curvato/steadycall/internal/transport/dtls"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/udp"
)

// shard is one worker with its event loop and socket.
type shard struct {
	server   *Server
	index    int
	runner   *udp.Runner
	socket   *udp.Socket
	worker   *worker.Worker
	inbox    inbox
	commands commandQueue
	// residenceTimes is written by the runner.
	residenceTimes latency.Histogram
	// queueDropCount counts datagrams that found the inbox or a connection's queue full.
	queueDropCount atomic.Uint64
}

func (s *Server) addShard() error {
	runner, err := udp.NewRunner(tick)
	if err != nil {
		return err
	}
	h := &shard{server: s, index: len(s.shards), runner: runner}
	h.worker = worker.New(worker.Config{
		Index:        h.index,
		Loop:         runner.Loop,
		Random:       csprng.New(),
		Suite:        dtls.NewSuite(s.certificate, runner.Post),
		Send:         h.sendDatagram,
		Emit:         h.emitEvent,
		Router:       h,
		ReadBusyTime: runner.GetBusyTime,
	})
	runner.MeasureResidence(&h.residenceTimes)
	s.shards, s.shardIndexes = append(s.shards, h), append(s.shardIndexes, h.index)
	if h.index == 0 {
		h.socket, err = runner.Listen(udp.Config{Address: s.config.UDPAddress, BufferSize: s.config.BufferSize}, h.handleDatagram)
	} else {
		h.socket, err = runner.ListenShared(s.shards[0].socket, h.handleDatagram)
	}
	if err == nil {
		h.socket.SetPrefetcher(h.prefetchBatch)
	}
	return err
}

func (h *shard) prefetchBatch(batch []udp.Datagram) {
	for _, datagram := range batch {
		h.worker.ExpectPacket(ice.Endpoint{Address: datagram.Source}, datagram.Data)
	}
	h.worker.PrefetchExpected()
}

func (h *shard) handleDatagram(source netip.AddrPort, packet []byte) {
	h.handlePacket(ice.Endpoint{Address: source}, packet)
}

func (h *shard) sendDatagram(destination ice.Endpoint, packet []byte) {
	if destination.ConnectionID == 0 {
		h.socket.Send(destination.Address, packet)
	} else if !h.server.streams.Send(destination, packet) {
		h.queueDropCount.Add(1)
	}
}

func (h *shard) emitEvent(event mediaplane.Event) {
	reply, isReply := event.(mediaplane.ProbeReply)
	if !isReply {
		h.server.config.Emit(event)
		return
	}
	reply.ResidenceTimes = h.residenceTimes
	reply.Dropped.SocketOverflow = h.socket.GetDropCount() + h.queueDropCount.Load()
	h.server.probes.emitReply(reply, h.server.config.Emit)
}
