package srtp

import (
	"math"

	"github.com/curvato/steadycall/internal/transport/secure"
)

// replayWindowSize is in packets, and equals Chromium's. A larger window
// accepts later reordering and costs one bit per packet and SSRC.
const replayWindowSize = 1024

// replayWindow has one bit for each recent index, modulo its size.
type replayWindow [replayWindowSize / 64]uint64

func getWordIndex(index uint64) uint64 { return index % replayWindowSize / 64 }

// stream is the packet index of one SSRC.
type stream struct {
	ssrc uint32
	// hasStarted is false until a packet confirms highestIndex.
	hasStarted   bool
	highestIndex uint64
	// window is nil if replays are not detected.
	window *replayWindow
	// currentWord stands for the window's word of highestIndex, so that packets in order rarely touch the window.
	currentWord uint64
}

func (s *stream) locateBit(index uint64) (word *uint64, mask uint64) {
	if getWordIndex(index) == getWordIndex(s.highestIndex) {
		return &s.currentWord, 1 << (index % 64)
	}
	return &s.window[getWordIndex(index)], 1 << (index % 64)
}

// estimateIndex extends a sequence number with the most likely rollover counter.
func (s *stream) estimateIndex(sequence uint16) uint64 {
	nearest := int64(s.highestIndex) + int64(int16(sequence-uint16(s.highestIndex)))
	if nearest < 0 {
		return uint64(sequence)
	}
	return uint64(nearest)
}

func (s *stream) isReplay(index uint64) bool {
	if s.window == nil || index > s.highestIndex {
		return false
	}
	word, mask := s.locateBit(index)
	return s.highestIndex-index >= replayWindowSize || *word&mask != 0
}

func (s *stream) markReceived(index uint64) {
	if s.window != nil {
		// Before the first packet, a restored stream's skipped indexes may have reached the earlier Cipher, and stay marked.
		for skipped := s.highestIndex + 1; s.hasStarted && skipped < min(index, s.highestIndex+1+replayWindowSize); skipped++ {
			word, mask := s.locateBit(skipped)
			*word &^= mask
		}
		word, mask := s.locateBit(index)
		*word |= mask
	}
	if !s.hasStarted || index > s.highestIndex {
		if previous, next := getWordIndex(s.highestIndex), getWordIndex(index); s.window != nil && previous != next {
			s.window[previous], s.currentWord = s.currentWord, s.window[next]
		}
		s.hasStarted, s.highestIndex = true, index
	}
}

// streamTable holds the streams of one flow. A session has few, so a linear
// search touches less memory than a map.
type streamTable struct {
	streams []stream
	// unauthenticated stands for a new inbound SSRC until its first packet is verified.
	unauthenticated stream
	maxCount        int
	detectsReplays  bool
}

func (t *streamTable) findStream(ssrc uint32) *stream {
	for i := range t.streams {
		if t.streams[i].ssrc == ssrc {
			return &t.streams[i]
		}
	}
	return nil
}

func (t *streamTable) addStream(s stream) *stream {
	if t.detectsReplays {
		s.window = new(replayWindow)
	}
	t.streams = append(t.streams, s)
	return &t.streams[len(t.streams)-1]
}

// restoreStream continues a stream of another Cipher, and counts every index before its next packet as received.
func (t *streamTable) restoreStream(ssrc uint32, highestIndex uint64) {
	if highestIndex == 0 {
		return
	}
	s := t.addStream(stream{ssrc: ssrc, highestIndex: highestIndex, currentWord: math.MaxUint64})
	if s.window != nil {
		for i := range s.window {
			s.window[i] = math.MaxUint64
		}
	}
}

func (t *streamTable) getOrAddStream(ssrc uint32) *stream {
	if s := t.findStream(ssrc); s != nil {
		return s
	}
	return t.addStream(stream{ssrc: ssrc})
}

func (t *streamTable) findInboundStream(ssrc uint32) (*stream, error) {
	if s := t.findStream(ssrc); s != nil {
		return s, nil
	}
	if t.maxCount > 0 && len(t.streams) >= t.maxCount {
		return nil, secure.ErrTooManySSRCs
	}
	t.unauthenticated = stream{ssrc: ssrc}
	return &t.unauthenticated, nil
}

// acceptInbound records an authenticated packet of a stream from findInboundStream.
func (t *streamTable) acceptInbound(s *stream, index uint64) {
	if s == &t.unauthenticated {
		s = t.addStream(*s)
	}
	s.markReceived(index)
}
