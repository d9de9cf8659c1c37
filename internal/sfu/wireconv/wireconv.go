// Package wireconv converts between the types of the media plane and their forms in package wire.
package wireconv

import (
	"github.com/curvato/steadycall/internal/cluster/wire"
	"github.com/curvato/steadycall/internal/media/egress"
	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/media/ingest"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
	"github.com/curvato/steadycall/internal/transport/ice"
)

func convertEach[From, To any](values []From, convert func(From) To) []To {
	if values == nil {
		return nil
	}
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}

// EncodeSessionKey returns the wire form of key.
func EncodeSessionKey(key mediaplane.SessionKey) wire.SessionKey {
	return wire.SessionKey{Room: wire.RoomKey(key.Room), MemberID: key.MemberID, SessionID: key.SessionID}
}

// DecodeSessionKey reverses EncodeSessionKey.
func DecodeSessionKey(key wire.SessionKey) mediaplane.SessionKey {
	return mediaplane.SessionKey{Room: mediaplane.RoomKey(key.Room), MemberID: key.MemberID, SessionID: key.SessionID}
}

// EncodeCandidates returns the wire form of candidates.
func EncodeCandidates(candidates []ice.Candidate) []wire.Candidate {
	return convertEach(candidates, func(candidate ice.Candidate) wire.Candidate { return wire.Candidate(candidate) })
}

// DecodeCandidates reverses EncodeCandidates.
func DecodeCandidates(candidates []wire.Candidate) []ice.Candidate {
	return convertEach(candidates, func(candidate wire.Candidate) ice.Candidate { return ice.Candidate(candidate) })
}

// DecodeGenerations returns generations as a worker takes them.
func DecodeGenerations(generations []wire.ICEGeneration) []ice.Generation {
	return convertEach(generations, func(encoded wire.ICEGeneration) ice.Generation { return ice.Generation(encoded) })
}

// EncodeReplica returns the wire form of replica.
func EncodeReplica(replica *mediaplane.Replica) *wire.SessionReplica {
	media := &replica.Media
	encodeIndex := func(index mediaplane.UplinkIndex) wire.UplinkIndex { return wire.UplinkIndex(index) }
	encodeStream := func(stream ingest.Stream) wire.UplinkStream { return wire.UplinkStream(stream) }
	encodeClock := func(clock ingest.ClockAnchor) wire.ClockAnchor { return wire.ClockAnchor(clock) }
	return &wire.SessionReplica{
		SRTPProfile: replica.SRTPProfile, KeyingMaterial: replica.KeyingMaterial,
		UplinkIndexes: convertEach(replica.UplinkIndexes, encodeIndex),
		Media: wire.MediaReplica{
			Uplinks:         convertEach(media.Uplinks, encodeStream),
			FallbackUplinks: convertEach(media.FallbackUplinks, encodeStream),
			Clocks:          convertEach(media.Clocks, encodeClock),
			Stall:           wire.StallReplica(media.Stall),

			Tiles: media.Tiles, Encodings: media.Encodings, Estimate: media.Estimate, UplinkEstimate: media.UplinkEstimate,
			LossRate: media.LossRate, UplinkLossRate: media.UplinkLossRate, RTT: media.RTT,
			TransportSequence: media.TransportSequence, IsDominantSpeaker: media.IsDominantSpeaker,
			IsOffline: media.IsOffline, IsUnreachable: media.IsUnreachable, IsCameraSilent: media.IsCameraSilent,
		},
	}
}

// DecodeReplica reverses EncodeReplica, and returns nil for nil.
func DecodeReplica(replica *wire.SessionReplica) *mediaplane.Replica {
	if replica == nil {
		return nil
	}
	media := &replica.Media
	decodeIndex := func(index wire.UplinkIndex) mediaplane.UplinkIndex { return mediaplane.UplinkIndex(index) }
	decodeStream := func(stream wire.UplinkStream) ingest.Stream { return ingest.Stream(stream) }
	decodeClock := func(clock wire.ClockAnchor) ingest.ClockAnchor { return ingest.ClockAnchor(clock) }
	return &mediaplane.Replica{
		SRTPProfile: replica.SRTPProfile, KeyingMaterial: replica.KeyingMaterial,
		UplinkIndexes: convertEach(replica.UplinkIndexes, decodeIndex),
		Media: forwarder.Replica{
			Uplinks:         convertEach(media.Uplinks, decodeStream),
			FallbackUplinks: convertEach(media.FallbackUplinks, decodeStream),
			Clocks:          convertEach(media.Clocks, decodeClock),
			Stall:           egress.StallReplica(media.Stall),

			Tiles: media.Tiles, Encodings: media.Encodings, Estimate: media.Estimate, UplinkEstimate: media.UplinkEstimate,
			LossRate: media.LossRate, UplinkLossRate: media.UplinkLossRate, RTT: media.RTT,
			TransportSequence: media.TransportSequence, IsDominantSpeaker: media.IsDominantSpeaker,
			IsOffline: media.IsOffline, IsUnreachable: media.IsUnreachable, IsCameraSilent: media.IsCameraSilent,
		},
	}
}

// EncodeStats returns the wire form of stats.
func EncodeStats(stats forwarder.ParticipantStats) wire.MediaStats {
	return wire.MediaStats{
		DownlinkEstimate: stats.DownlinkEstimate, DownlinkLossRate: stats.DownlinkLossRate,
		UplinkBitrate: stats.UplinkBitrate, UplinkLossRate: stats.UplinkLossRate,
		RTTMillis: stats.RTTMillis, IsShedding: stats.IsShedding, IsUnreachable: stats.IsUnreachable,
		Tiles: convertEach(stats.Tiles, func(tile egress.TileStats) wire.TileStats { return wire.TileStats(tile) }),
	}
}
