package synthetic

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pionvp9 "github.com/pion/rtp/codecs/vp9"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/platform/eventloop"
	"github.com/curvato/steadycall/internal/sdk/uplink"
	"github.com/curvato/steadycall/internal/testbed/checker"
	"github.com/curvato/steadycall/internal/testbed/scenario"
	"github.com/curvato/steadycall/internal/testbed/testmedia"
	"github.com/curvato/steadycall/protocol"
)

// testOutput collects the frames of an encoder.
type testOutput struct {
	t       *testing.T
	target  uplink.EncoderTarget
	tags    []testmedia.VideoTag
	headers [][]byte
	audio   []uplink.AudioFrame
}

func (o *testOutput) PollEncoderTarget(protocol.Source) uplink.EncoderTarget { return o.target }

func (o *testOutput) SendVideo(frame *uplink.VideoFrame) {
	tag, isValid := testmedia.ParseVideoTag(frame.Data)
	if !isValid || tag.Size != len(frame.Data)+len(frame.SharedData) || tag.Layer != frame.Layer || tag.IsKeyframe != frame.IsKeyframe {
		o.t.Fatalf("tag %+v (valid %t) does not describe its frame", tag, isValid)
	}
	o.tags, o.headers = append(o.tags, tag), append(o.headers, slices.Clone(frame.Data))
}

func (o *testOutput) SendAudio(frame *uplink.AudioFrame) {
	o.audio = append(o.audio, *frame)
	o.audio[len(o.audio)-1].Data = slices.Clone(frame.Data)
}

func newTestConfig(t *testing.T, codec scenario.Codec) (encoderConfig, *testOutput) {
	member := &scenario.Participant{Index: 3, Room: &scenario.Room{Codec: codec}, Speech: []scenario.Interval{{Start: 4 * time.Second, End: 24 * time.Second}}}
	output := &testOutput{t: t}
	recorder := checker.NewRecorder(checker.RecorderConfig{Loop: eventloop.New(0), Plan: &scenario.Plan{}, Member: member})
	return encoderConfig{member: member, random: rand.New(rand.NewPCG(1, 2)), output: output, recorder: recorder}, output
}

func newTestEncoder(t *testing.T, source protocol.Source, codec scenario.Codec) (*videoEncoder, *testOutput) {
	config, output := newTestConfig(t, codec)
	encoder := newVideoEncoder(config, source)
	for index, layer := range encoder.layers {
		output.target.Bitrates[index] = layer.Bitrate
	}
	return encoder, output
}

func captureFor(duration time.Duration, capture func(at time.Duration) time.Duration) {
	for at := time.Duration(0); at < duration; {
		at = capture(at)
	}
}

func expectNear(t *testing.T, name string, expected, actual, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		t.Errorf("%s: expected %g within %g%%, actual %g", name, expected, 100*tolerance, actual)
	}
}

func TestCameraRates(t *testing.T) {
	for codec, share := range map[scenario.Codec]float64{scenario.CodecVP8: 1, scenario.CodecVP9SVC: 0.7} {
		encoder, output := newTestEncoder(t, protocol.SourceCamera, codec)
		captureFor(90*time.Second, encoder.capturePicture)
		var kilobits [3][3]float64
		for _, tag := range output.tags {
			kilobits[tag.Layer][tag.TemporalLayer] += float64(tag.Size) * 8 / 1000
		}
		expectNear(t, "frames a second", 3*30, float64(len(output.tags))/90, 0.001)
		for layer, kbps := range []float64{120, 500, 1500} {
			for temporalLayer, temporalShare := range []float64{0.4, 0.2, 0.4} {
				expectNear(t, string(codec)+" kbps", kbps*share*temporalShare, kilobits[layer][temporalLayer]/90, 0.02)
			}
		}
	}
}

func TestVP8PatternHasTwoSyncFramesInEight(t *testing.T) {
	for position, entry := range vp8Pattern {
		isSync := entry.temporalLayer > 0
		for _, offset := range entry.referenceOffsets {
			reference := vp8Pattern[(position+8-int(offset))%8]
			if offset != 0 && (reference.temporalLayer > entry.temporalLayer || reference.isNonReference) {
				t.Errorf("position %d references %+v", position, reference)
			}
			isSync = isSync && (offset == 0 || reference.temporalLayer == 0)
		}
		if isSync != entry.isLayerSync || isSync != (position == 1 || position == 2) {
			t.Errorf("position %d: references make it sync %t, isLayerSync %t", position, isSync, entry.isLayerSync)
		}
	}
}

func TestResumedLayerKeysEveryLayer(t *testing.T) {
	encoder, output := newTestEncoder(t, protocol.SourceCamera, scenario.CodecVP8)
	output.target.Bitrates[2] = 0
	captureFor(time.Second, encoder.capturePicture)
	output.tags, output.headers, output.target.Bitrates[2] = nil, nil, 600*bwe.Kbps
	encoder.capturePicture(time.Second)
	if len(output.tags) != 3 {
		t.Fatalf("expected 3 frames, actual %d", len(output.tags))
	}
	for layer, tag := range output.tags {
		factor := float64(tag.Size) / (float64(output.target.Bitrates[layer]) / 8 / 30)
		if _, height := vp8.ParseDimensions(output.headers[layer]); !tag.IsKeyframe || height != 180<<layer || factor < 3 || factor > 9 {
			t.Errorf("layer %d: expected a %dp keyframe of 3 to 9 mean frames, actual %dp, %.1f mean frames, %+v", layer, 180<<layer, height, factor, tag)
		}
	}
}

func TestVP9KeyPicture(t *testing.T) {
	encoder, output := newTestEncoder(t, protocol.SourceCamera, scenario.CodecVP9SVC)
	captureFor(50*time.Millisecond, encoder.capturePicture)
	for index, tag := range output.tags {
		if expected := index == 1 || index == 2; tag.HasInterLayerReference != expected {
			t.Errorf("frame %d: expected HasInterLayerReference %t, actual %+v", index, expected, tag)
		}
	}
	var header pionvp9.Header
	if err := header.Unmarshal(output.headers[0]); err != nil || header.NonKeyFrame || header.Width() != 320 || header.Height() != 180 {
		t.Errorf("expected a 320x180 keyframe, actual %+v, error %v", header, err)
	}
}

func TestScreenShare(t *testing.T) {
	encoder, output := newTestEncoder(t, protocol.SourceScreen, scenario.CodecVP9SVC)
	captureFor(180*time.Second, encoder.capturePicture)
	var frameCounts [2]float64
	var sceneChangeAt time.Duration
	for _, tag := range output.tags {
		frameCounts[tag.Layer]++
		if tag.Layer == 1 && tag.Size == 10*1200_000/8/15 {
			if period := tag.CaptureAt - sceneChangeAt; period < 5*time.Second || period > 20100*time.Millisecond {
				t.Errorf("expected a large frame every 5 to 20 s, actual %s", period)
			}
			sceneChangeAt = tag.CaptureAt
		}
	}
	expectNear(t, "last large frame in seconds", 170, sceneChangeAt.Seconds(), 0.06)
	expectNear(t, "540p frames a second", 5, frameCounts[0]/180, 0.01)
	expectNear(t, "1080p frames a second", 15, frameCounts[1]/180, 0.01)
}

func TestAudioUsesDTXOutsideSpeech(t *testing.T) {
	config, output := newTestConfig(t, scenario.CodecVP8)
	captureFor(28*time.Second, (&audioEncoder{encoderConfig: config}).captureFrame)
	var spokenBytes, spokenCount, silentCount float64
	for _, frame := range output.audio {
		tag, isSpoken := testmedia.ParseAudioTag(frame.Data)
		if isSpoken != frame.IsVoice || isSpoken != (frame.Level < 50) || isSpoken && tag != (testmedia.AudioTag{Sender: 3, CaptureAt: time.Duration(frame.CaptureTime)}) {
			t.Fatalf("tag %+v (valid %t) does not describe frame %+v", tag, isSpoken, frame)
		}
		if isSpoken {
			spokenBytes, spokenCount = spokenBytes+float64(len(frame.Data)), spokenCount+1
		} else {
			silentCount++
		}
	}
	expectNear(t, "spoken frames", 1000, spokenCount, 0)
	expectNear(t, "spoken kbps", 32, spokenBytes*8/20/1000, 0.02)
	expectNear(t, "silent frames", 20, silentCount, 0)
}
