package channel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/platform/eventloop"
)

const testStart = eventloop.Time(1_800_000_000 * time.Second)

// testPath connects two channels in virtual time. The first sends the messages.
type testPath struct {
	loop   *eventloop.Loop
	random *rand.Rand
	ends   [2]*Channel
	// A datagram is lost with lossRate, in bursts of burstLength on average.
	lossRate, burstLength float64
	isInBurst             [2]bool
	// delays has the time that each message has needed, by its number.
	delays    map[uint64]time.Duration
	sentCount uint64
	// datagrams are those of the first channel.
	datagrams [][]byte
}

var testReceivers = [2]Receiver{NewReceiver(Key{1}, "first"), NewReceiver(Key{2}, "second")}

func newTestPath(t testing.TB, rtt time.Duration, lossRate, burstLength float64) *testPath {
	p := &testPath{
		loop: eventloop.New(testStart), random: rand.New(rand.NewPCG(1, 2)), lossRate: lossRate, burstLength: burstLength,
		delays: map[uint64]time.Duration{},
	}
	for index := range p.ends {
		p.ends[index] = New(Config{
			Loop: p.loop, Random: p.random, Peer: testReceivers[1-index], Greeting: []byte("greeting"),
			Send: func(datagram []byte) {
				copied := slices.Clone(datagram)
				if index == 0 {
					p.datagrams = append(p.datagrams, copied)
				}
				if !p.drawLoss(index) {
					p.loop.RunAfter(rtt/2, func() { _ = p.receiveDatagram(1-index, copied) })
				}
			},
			HandleMessage: func(message Message) {
				if index == 1 {
					p.recordMessage(t, message.Data)
				}
			},
		})
	}
	p.loop.RunEvery(100*time.Millisecond, func() { p.ends[1].SendMessage(nil) })
	p.loop.RunFor(time.Second)
	return p
}

func (p *testPath) drawLoss(index int) bool {
	if p.isInBurst[index] {
		p.isInBurst[index] = p.random.Float64() > 1/p.burstLength
	} else {
		p.isInBurst[index] = p.random.Float64() < p.lossRate/p.burstLength
	}
	return p.isInBurst[index]
}

func (p *testPath) receiveDatagram(index int, datagram []byte) error {
	if p.ends[index].inbound == nil {
		inbound, _, err := testReceivers[index].Accept(datagram)
		if err != nil {
			return err
		}
		p.ends[index].Attach(inbound)
	}
	return p.ends[index].HandleDatagram(datagram)
}

func buildMessage(number uint64, sendTime eventloop.Time, size int) []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, number), uint64(sendTime))
	return append(data, bytes.Repeat([]byte{byte(number)}, size-len(data))...)
}

func (p *testPath) recordMessage(t testing.TB, data []byte) {
	number, sendTime := binary.BigEndian.Uint64(data), eventloop.Time(binary.BigEndian.Uint64(data[8:]))
	if _, isRepeated := p.delays[number]; isRepeated || !bytes.Equal(data, buildMessage(number, sendTime, len(data))) {
		t.Fatalf("message %d is repeated or corrupt", number)
	}
	p.delays[number] = p.loop.Now().Sub(sendTime)
}

// sendMedia sends a frame of audio every 20 ms, and one of video with videoPacketCount packets every 33 ms.
func (p *testPath) sendMedia(duration time.Duration, videoPacketCount int) (messageBytes int) {
	send := func(count, size int) {
		for range count {
			p.sentCount, messageBytes = p.sentCount+1, messageBytes+size
			p.ends[0].SendMessage(buildMessage(p.sentCount, p.loop.Now(), size))
		}
	}
	audio := p.loop.RunEvery(20*time.Millisecond, func() { send(1, 120) })
	video := p.loop.RunEvery(time.Second/30, func() { send(videoPacketCount, 1100) })
	p.loop.RunFor(duration)
	audio.Stop()
	video.Stop()
	p.loop.RunFor(2 * time.Second)
	return messageBytes
}

// getLateShare returns the share of the messages that was lost, or has needed over limit.
func (p *testPath) getLateShare(limit time.Duration) float64 {
	lateCount := p.sentCount
	for _, delay := range p.delays {
		if delay <= limit {
			lateCount--
		}
	}
	return float64(lateCount) / float64(p.sentCount)
}

func (p *testPath) getOverhead(messageBytes int) float64 {
	sentBytes := 0
	for _, datagram := range p.datagrams {
		sentBytes += len(datagram)
	}
	return float64(sentBytes)/float64(messageBytes) - 1
}

func TestLossIsRepairedWithoutDelayingOtherMessages(t *testing.T) {
	const rtt = 200 * time.Millisecond
	for _, test := range []struct {
		lossRate, burstLength     float64
		videoPacketCount          int
		maxLateShare, maxOverhead float64
	}{
		{0, 1, 10, 0, 0.1}, {0.002, 1, 10, 0.0001, 0.2}, {0.02, 1, 10, 0.001, 0.3}, {0.02, 3, 10, 0.008, 0.3},
		{0.02, 1, 1, 0.001, 0.9}, {0.02, 1, 100, 0.001, 0.3},
	} {
		p := newTestPath(t, rtt, test.lossRate, test.burstLength)
		overhead := p.getOverhead(p.sendMedia(time.Duration(600/max(test.videoPacketCount, 10))*time.Second, test.videoPacketCount))
		delayedShare, lateShare, lostShare := p.getLateShare(rtt/2), p.getLateShare(rtt), p.getLateShare(time.Hour)
		t.Logf("%+v: delayed %.4f, late %.5f, lost %.5f, overhead %.3f", test, delayedShare, lateShare, lostShare, overhead)
		if delayedShare > 1.3*test.lossRate || lateShare > test.maxLateShare || lostShare > 0.0002 || overhead > test.maxOverhead {
			t.Errorf("%+v exceeds a limit", test)
		}
	}
}

func TestShortPathGetsNoParity(t *testing.T) {
	p := newTestPath(t, 2*time.Millisecond, 0.02, 1)
	if overhead := p.getOverhead(p.sendMedia(20*time.Second, 10)); overhead > 0.1 || p.getLateShare(80*time.Millisecond) > 0.0005 {
		t.Errorf("actual overhead %.3f and late share %.5f", overhead, p.getLateShare(80*time.Millisecond))
	}
}

func TestForgedAndRepeatedDatagramsAreDropped(t *testing.T) {
	p := newTestPath(t, 20*time.Millisecond, 0, 1)
	p.sendMedia(100*time.Millisecond, 1)
	datagram := p.datagrams[len(p.datagrams)-1]
	if err := p.receiveDatagram(1, datagram); !errors.Is(err, ErrDuplicate) {
		t.Errorf("repeated datagram: expected %v, actual %v", ErrDuplicate, err)
	}
	for index := range datagram {
		forged := slices.Clone(datagram)
		forged[index] ^= 1
		if err := p.receiveDatagram(1, forged); !errors.Is(err, ErrAuthentication) {
			t.Errorf("byte %d changed: expected %v, actual %v", index, ErrAuthentication, err)
		}
	}
	if _, _, err := testReceivers[0].Accept(p.datagrams[0]); !errors.Is(err, ErrAuthentication) {
		t.Errorf("another receiver's key: expected %v, actual %v", ErrAuthentication, err)
	}
	if slices.ContainsFunc(p.datagrams, func(datagram []byte) bool { return bytes.Contains(datagram, []byte("greeting")) }) {
		t.Error("a datagram shows its greeting")
	}
}

func TestRecordingGetsNoSendTime(t *testing.T) {
	recorded := newTestPath(t, 20*time.Millisecond, 0, 1)
	recorded.sendMedia(time.Second, 1)
	p, messageCount := &testPath{loop: recorded.loop}, 0
	p.ends[1] = New(Config{Loop: p.loop, Random: recorded.random, Send: func([]byte) {}, HandleMessage: func(message Message) {
		if messageCount++; message.SendTime != 0 {
			t.Fatalf("message %d of a recording has a send time", messageCount)
		}
	}})
	p.loop.RunFor(time.Second)
	for _, datagram := range recorded.datagrams {
		_ = p.receiveDatagram(1, datagram)
	}
	if messageCount == 0 {
		t.Error("the recording has no message")
	}
}

// FuzzPayload seals arbitrary payloads, each after its sequence number and its 8-bit size, for a channel with a history.
func FuzzPayload(f *testing.F) {
	seed := newTestPath(f, 200*time.Millisecond, 0.1, 1)
	seed.sendMedia(200*time.Millisecond, 0)
	for _, end := range seed.ends {
		var script []byte
		for sequence := range end.sequence {
			payload := end.history[sequence+1].payload
			script = append(append(script, byte(sequence+1), byte(len(payload))), payload...)
		}
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		p := newTestPath(t, 200*time.Millisecond, 0, 1)
		p.sendMedia(60*time.Millisecond, 1)
		target, sealer := p.ends[0], p.ends[1].sealer
		_, _, _ = testReceivers[0].Accept(script)
		for firstSequence := target.inbound.window.GetHighest(); len(script) > 2; {
			end := min(2+int(script[1]), len(script))
			_ = target.HandleDatagram(sealer.sealPayload(nil, firstSequence+int64(script[0])*int64(1+script[0]/128*99), script[2:end]))
			script = script[end:]
			p.loop.RunFor(5 * time.Millisecond)
		}
	})
}
