package worker

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/curvato/steadycall/internal/media/relay"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
	"github.com/curvato/steadycall/internal/transport/secure"
	"github.com/curvato/steadycall/protocol"
)

// HandlePacket takes one datagram, which it does not retain. An invalid one is counted and dropped.
func (w *Worker) HandlePacket(source ice.Endpoint, packet []byte) {
	if route, isRelayed := relay.ParseRoute(packet); isRelayed {
		w.dispatchRelayDatagram(route, source, packet)
	} else if isRedirected := w.dispatchPacket(source, packet); !isRedirected {
		w.totals.PacketsIn++
		w.totals.BytesIn += uint64(len(packet))
	}
}

func (w *Worker) dispatchPacket(source ice.Endpoint, packet []byte) (isRedirected bool) {
	kind := secure.ClassifyPacket(packet)
	var message ice.Message
	var err error
	if kind == secure.PacketSTUN {
		message, err = w.codec.Decode(packet)
	}
	if kind == secure.PacketUnknown || len(packet) > MaxPacketSize || err != nil {
		w.totals.Dropped.Malformed++
		return false
	}
	if kind == secure.PacketSTUN && message.Kind == ice.MessageRequest {
		return w.dispatchRequest(source, message, packet)
	}
	s := w.endpoints.findSession(source)
	switch {
	case s == nil:
		return w.countUnlessRedirected(w.config.Router.RedirectBySource(source, packet))
	case kind == secure.PacketDTLS:
		if s.handshake != nil {
			// Until the client has keys, only these packets show that it has moved to another checked pair.
			s.agent.HandleMedia(source)
		}
		s.handleDTLS(packet)
	case kind != secure.PacketSTUN:
		s.handleSRTP(source, kind, packet)
	case message.Kind == ice.MessageResponse && s.agent.HandleResponse(source, message):
		s.recordSTUN()
		s.room.handleClientResponse(s.description.Key.MemberID)
		if s.agent.IsNominationIgnored() {
			w.config.Emit(mediaplane.NominationIgnored{Key: s.description.Key})
		}
	default:
		w.totals.Dropped.Authentication++
	}
	return false
}

func (w *Worker) dispatchRequest(source ice.Endpoint, request ice.Message, packet []byte) (isRedirected bool) {
	username, isSilenceReport := bytes.CutSuffix(request.LocalUsername, []byte(protocol.SilenceSuffix))
	username, isGapReport := bytes.CutSuffix(username, []byte(protocol.GapSuffix))
	sessions := w.sessionsByUsername[string(username)]
	if len(sessions) == 0 {
		return w.countUnlessRedirected(w.config.Router.RedirectByUsername(username, source, packet))
	}
	s := slices.MaxFunc(sessions, func(first, second *session) int { return cmp.Compare(first.room.key.Epoch, second.room.key.Epoch) })
	if s.limiter.isExhausted(w.config.Loop.Now()) {
		w.totals.Dropped.RateLimited++
		return false
	}
	if isSilenceReport || isGapReport {
		s.handleSilenceReport(username, isGapReport)
		return false
	}
	if !s.agent.HandleRequest(source, request) {
		w.totals.Dropped.Authentication++
		return false
	}
	if s.isConnected && s.agent.IsRestartCheck(request) {
		s.participant.HandleICERestart()
	}
	// Only an authentic check is charged, so that a forged one cannot displace the client's media.
	s.limiter.admitPacket(w.config.Loop.Now(), len(packet))
	if w.endpoints.findSession(source) != s {
		w.endpoints.setSession(source, s)
		s.reportRoute(source)
	}
	s.recordSTUN()
	s.handleCheck(source)
	return false
}

// minSilenceReportInterval bounds the events that one client can cause in the control loop.
const minSilenceReportInterval = 80 * time.Millisecond

// handleSilenceReport creates no pair, since a browser sends the report from another socket than the session's.
func (s *session) handleSilenceReport(username []byte, isGap bool) {
	reportTime := &s.silenceReportTime
	if isGap {
		reportTime = &s.gapReportTime
	}
	switch now := s.worker.config.Loop.Now(); {
	case !s.agent.VerifyRequest(username):
		s.worker.totals.Dropped.Authentication++
	case !s.room.isOwner() && now.Sub(*reportTime) >= minSilenceReportInterval:
		*reportTime = now
		s.worker.config.Emit(mediaplane.SilenceReported{Key: s.description.Key, IsGap: isGap})
	}
}

// ReleaseEndpoint detaches endpoint from its session, until that session's next authentic check from it.
func (w *Worker) ReleaseEndpoint(endpoint ice.Endpoint) { w.endpoints.setSession(endpoint, nil) }

func (w *Worker) countUnlessRedirected(isRedirected bool) bool {
	if !isRedirected {
		w.totals.Dropped.UnknownAddress++
	}
	return isRedirected
}

// replaceUsernames indexes a session by its next generations instead of its previous ones.
func (w *Worker) replaceUsernames(s *session, previous, next []ice.Generation) {
	for _, generation := range previous {
		remaining := slices.DeleteFunc(w.sessionsByUsername[generation.LocalUsername], func(other *session) bool { return other == s })
		if len(remaining) == 0 {
			delete(w.sessionsByUsername, generation.LocalUsername)
		} else {
			w.sessionsByUsername[generation.LocalUsername] = remaining
		}
	}
	for _, generation := range next {
		w.sessionsByUsername[generation.LocalUsername] = append(w.sessionsByUsername[generation.LocalUsername], s)
	}
	for _, generation := range slices.Concat(previous, next) {
		w.config.Router.SetUsername(generation.LocalUsername, len(w.sessionsByUsername[generation.LocalUsername]) > 0)
	}
}
