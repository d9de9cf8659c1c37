// Package webm writes one VP8 or Opus track to a WebM file that is playable after each Flush.
//
// The file is a header of fixed size, whole clusters, and after Close the cues. The header is rewritten in place, and
// a write that fails is truncated, so neither a crash nor a full disk leaves an invalid file.
package webm

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"

	"github.com/curvato/steadycall/internal/media/codec/vp8"
	"github.com/curvato/steadycall/internal/media/profile"
)

const (
	trackNumber = 1
	// metadataSize is the bytes between the segment's size and its first cluster.
	metadataSize = 384
	// maxClusterDuration keeps the blocks' relative times within 16 bits, and audioCueInterval the cues of audio small.
	maxClusterDuration = 5 * time.Second
	audioCueInterval   = 5 * time.Second
	// An element's size of 8 bytes has longSizeMarker, and unknownSize in a segment that is still being written.
	longSizeMarker, unknownSize = 1 << 56, 1<<56 - 1
	trackTypeVideo              = 1
	trackTypeAudio              = 2
	opusSeekPreRoll             = 80 * time.Millisecond
)

// opusHeader is that of RFC 7845, for stereo without a pre-skip. A stereo decoder also takes mono packets.
var opusHeader = []byte("OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00")

// File is the part of an os.File that a Writer uses.
type File interface {
	io.WriterAt
	io.Closer
	Truncate(size int64) error
	Sync() error
}

// Frame is one VP8 frame or Opus packet. Its Time is relative to the file's first frame.
type Frame struct {
	Time, Duration time.Duration
	IsKeyframe     bool
	Data           []byte
}

// Writer buffers one cluster. After an error, only Close may be called.
type Writer struct {
	file    File
	isVideo bool
	// width and height are those of the largest keyframe.
	width, height int
	cluster       webm.Cluster
	cues          webm.Cues
	// segmentSize counts the metadata and the stored clusters.
	segmentSize uint64
	// bufferedDuration is the end of the latest frame, and storedDuration that of the latest stored one.
	bufferedDuration, storedDuration time.Duration
	// syncedDuration is the same for the frames that survive a power loss.
	syncedDuration time.Duration
	needsSync      bool
}

// NewWriter returns a Writer of VP8 or Opus to an empty file.
func NewWriter(file File, isVideo bool) *Writer {
	return &Writer{file: file, isVideo: isVideo, segmentSize: metadataSize}
}

// GetDuration returns the end of the latest frame that is in the file.
func (w *Writer) GetDuration() time.Duration { return w.storedDuration }

// WriteFrame retains frame.Data. The times must rise by at least a millisecond.
func (w *Writer) WriteFrame(frame Frame) error {
	millis := uint64(frame.Time.Milliseconds())
	if w.isVideo && frame.IsKeyframe || time.Duration(millis-w.cluster.Timecode)*time.Millisecond >= maxClusterDuration {
		if err := w.Flush(); err != nil {
			return err
		}
	}
	if w.isVideo && frame.IsKeyframe {
		if width, height := vp8.ParseDimensions(frame.Data); width*height > w.width*w.height {
			w.width, w.height = width, height
		}
	}
	if len(w.cluster.SimpleBlock) == 0 {
		w.cluster.Timecode = millis
	}
	w.cluster.SimpleBlock = append(w.cluster.SimpleBlock, ebml.Block{
		TrackNumber: trackNumber, Timecode: int16(millis - w.cluster.Timecode), Keyframe: frame.IsKeyframe || !w.isVideo, Data: [][]byte{frame.Data},
	})
	w.bufferedDuration = frame.Time + frame.Duration
	return nil
}

// Flush stores the buffered frames. If it fails, they are lost and the file is as before.
func (w *Writer) Flush() error {
	cluster := w.cluster
	if len(cluster.SimpleBlock) == 0 {
		return nil
	}
	w.cluster.SimpleBlock = nil
	position := w.segmentSize
	if err := w.appendElement(&struct{ Cluster webm.Cluster }{cluster}); err != nil {
		return err
	}
	points := w.cues.CuePoint
	isCueDue := w.isVideo || len(points) == 0 || cluster.Timecode-points[len(points)-1].CueTime >= uint64(audioCueInterval.Milliseconds())
	if isCueDue && cluster.SimpleBlock[0].Keyframe {
		w.cues.CuePoint = append(w.cues.CuePoint, webm.CuePoint{
			CueTime: cluster.Timecode, CueTrackPositions: []webm.CueTrackPosition{{CueTrack: trackNumber, CueClusterPosition: position}},
		})
	}
	w.storedDuration, w.needsSync = w.bufferedDuration, true
	return w.writeHeader(unknownSize, 0)
}

// PendingSync makes the frames durable that were stored at its creation.
type PendingSync struct {
	file     File
	duration time.Duration
	// Err is the result of Run.
	Err error
}

// NeedsSync reports whether frames have been stored since the latest PendingSync.
func (w *Writer) NeedsSync() bool { return w.needsSync }

// PrepareSync returns the PendingSync of the stored frames. Pass it to CompleteSync after its Run.
func (w *Writer) PrepareSync() *PendingSync {
	w.needsSync = false
	return &PendingSync{file: w.file, duration: w.storedDuration}
}

// Run waits for the disk. It may be concurrent with the Writer's methods, of which Close syncs by itself.
func (p *PendingSync) Run() {
	if err := p.file.Sync(); !errors.Is(err, fs.ErrClosed) {
		p.Err = err
	}
}

// CompleteSync returns the error of pending. After one, the frames since the previous sync count as lost.
func (w *Writer) CompleteSync(pending *PendingSync) error {
	if pending.Err != nil {
		w.storedDuration, w.cluster.SimpleBlock = w.syncedDuration, nil
	} else {
		w.syncedDuration = pending.duration
	}
	return pending.Err
}

// Close flushes, adds the cues, and closes the file. It attempts each step even if an earlier one fails.
func (w *Writer) Close() error {
	flushErr := w.Flush()
	var cuesErr error
	if cuesPosition := w.segmentSize; len(w.cues.CuePoint) > 0 {
		if cuesErr = w.appendElement(&struct{ Cues webm.Cues }{w.cues}); cuesErr != nil {
			cuesPosition = 0
		}
		cuesErr = cmp.Or(cuesErr, w.writeHeader(w.segmentSize, cuesPosition))
	}
	return cmp.Or(flushErr, cuesErr, w.file.Sync(), w.file.Close())
}

func (w *Writer) appendElement(element any) error {
	data, offset := encodeElements(element), int64(len(fileHeader))+8+int64(w.segmentSize)
	if _, err := w.file.WriteAt(data, offset); err != nil {
		return errors.Join(err, w.file.Truncate(offset))
	}
	w.segmentSize += uint64(len(data))
	return nil
}

// fileHeader precedes the 8 bytes of the segment's size.
var fileHeader = append(encodeElements(&struct{ EBML *webm.EBMLHeader }{webm.DefaultEBMLHeader}), ebml.ElementSegment.Bytes()...)

// writeHeader takes a cuesPosition of 0 for a file without cues.
func (w *Writer) writeHeader(segmentSize, cuesPosition uint64) error {
	track := webm.TrackEntry{TrackNumber: trackNumber, TrackUID: trackNumber}
	if w.isVideo {
		track.TrackType, track.CodecID = trackTypeVideo, "V_VP8"
		track.Video = &webm.Video{PixelWidth: uint64(w.width), PixelHeight: uint64(w.height)}
	} else {
		track.TrackType, track.CodecID, track.CodecPrivate, track.SeekPreRoll = trackTypeAudio, "A_OPUS", opusHeader, uint64(opusSeekPreRoll)
		track.Audio = &webm.Audio{SamplingFrequency: profile.AudioClockRate, Channels: 2}
	}
	var seekHead *webm.SeekHead
	if cuesPosition != 0 {
		seekHead = &webm.SeekHead{Seek: []webm.Seek{{SeekID: ebml.ElementCues.Bytes(), SeekPosition: cuesPosition}}}
	}
	metadata := encodeElements(&webm.Segment{SeekHead: seekHead, Tracks: webm.Tracks{TrackEntry: []webm.TrackEntry{track}}, Info: webm.Info{
		TimecodeScale: uint64(time.Millisecond), MuxingApp: "steadycall", WritingApp: "steadycall", Duration: float64(w.storedDuration.Milliseconds()),
	}})
	metadata = append(metadata, ebml.ElementVoid.Bytes()...)
	voidSize := metadataSize - len(metadata) - 8
	metadata = append(binary.BigEndian.AppendUint64(metadata, longSizeMarker|uint64(voidSize)), make([]byte, voidSize)...)
	header := append(binary.BigEndian.AppendUint64(bytes.Clone(fileHeader), longSizeMarker|segmentSize), metadata...)
	_, err := w.file.WriteAt(header, 0)
	return err
}

// encodeElements returns the fields of a struct as elements. Only a type that EBML lacks can make it fail.
func encodeElements(elements any) []byte {
	var buffer bytes.Buffer
	if err := ebml.Marshal(elements, &buffer); err != nil {
		panic(err)
	}
	return buffer.Bytes()
}
