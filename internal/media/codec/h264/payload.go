// Package h264 converts between H.264 access units in Annex B form and RTP
// payloads in non-interleaved mode (RFC 6184), and reads a stream's dimensions.
package h264

import (
	"encoding/binary"
	"errors"
)

// NAL unit types, and the payload types that RFC 6184 adds.
const (
	unitSlice     = 1
	unitIDR       = 5
	unitSEI       = 6
	unitSPS       = 7
	unitDelimiter = 9
	unitFiller    = 12
	unitPrefix    = 14
	unitSTAPA     = 24
	unitFUA       = 28
)

const (
	unitTypeMask  = 0x1f
	referenceMask = 0x60
	// firstSliceFlag is the code for first_mb_in_slice = 0.
	firstSliceFlag = 0x80

	fragmentHeaderSize = 2
	fragmentStartFlag  = 0x80
	fragmentEndFlag    = 0x40
	aggregateSizeBytes = 2

	startCode = "\x00\x00\x00\x01"
)

// ErrMalformed is the error for a payload that is truncated or not of the non-interleaved mode.
var ErrMalformed = errors.New("H.264 payload is truncated, or is not a single NAL unit, STAP-A or FU-A")

// Summary describes the NAL units in a payload or access unit.
type Summary struct {
	// IsFrameStart means that a decoder needs nothing earlier of the access unit:
	// this has its SPS, or its first slice if that is not an IDR slice.
	IsFrameStart bool
	HasSPS       bool
	HasIDR       bool
	// HasEssentialUnit is false if there are only delimiters, SEI, prefixes and filler.
	HasEssentialUnit bool
	// IsReference means that later frames may reference this one.
	IsReference bool
	// Width and Height are from the SPS, or 0.
	Width, Height int
}

// addUnit takes a NAL unit header and the start of its body, which is nil for a later fragment.
func (s *Summary) addUnit(header byte, body []byte) {
	switch header & unitTypeMask {
	case unitSEI, unitDelimiter, unitFiller, unitPrefix:
		return
	case unitSPS:
		if body != nil {
			s.IsFrameStart, s.HasSPS = true, true
			s.Width, s.Height = parseDimensions(body)
		}
	case unitIDR:
		s.HasIDR = true
	case unitSlice:
		s.IsFrameStart = s.IsFrameStart || len(body) > 0 && body[0]&firstSliceFlag != 0
	}
	s.HasEssentialUnit = true
	s.IsReference = s.IsReference || header&referenceMask != 0
}

// Depacketize appends the Annex B form of one RTP payload to buffer. The
// results for an access unit's payloads, in order, form the access unit.
func Depacketize(buffer, payload []byte) ([]byte, Summary, error) {
	var summary Summary
	if len(payload) == 0 {
		return buffer, summary, ErrMalformed
	}
	switch unitType := payload[0] & unitTypeMask; {
	case unitType == unitFUA && len(payload) > fragmentHeaderSize:
		header, body := payload[0]&^unitTypeMask|payload[1]&unitTypeMask, payload[fragmentHeaderSize:]
		if payload[1]&fragmentStartFlag == 0 {
			summary.addUnit(header, nil)
			return append(buffer, body...), summary, nil
		}
		buffer = summary.appendUnit(buffer, header, body)
	case unitType == unitSTAPA && len(payload) > 1:
		for rest := payload[1:]; len(rest) > 0; {
			if len(rest) <= aggregateSizeBytes {
				return buffer, summary, ErrMalformed
			}
			end := aggregateSizeBytes + int(binary.BigEndian.Uint16(rest))
			if end == aggregateSizeBytes || end > len(rest) {
				return buffer, summary, ErrMalformed
			}
			buffer, rest = summary.appendUnit(buffer, rest[aggregateSizeBytes], rest[aggregateSizeBytes+1:end]), rest[end:]
		}
	case unitType > 0 && unitType < unitSTAPA:
		buffer = summary.appendUnit(buffer, payload[0], payload[1:])
	default:
		return buffer, summary, ErrMalformed
	}
	return buffer, summary, nil
}

func (s *Summary) appendUnit(buffer []byte, header byte, body []byte) []byte {
	s.addUnit(header, body)
	return append(append(append(buffer, startCode...), header), body...)
}

// Summarize describes an access unit in Annex B form.
func Summarize(accessUnit []byte) Summary {
	var summary Summary
	for unit, rest := cutUnit(accessUnit); unit != nil; unit, rest = cutUnit(rest) {
		summary.addUnit(unit[0], unit[1:])
	}
	return summary
}
