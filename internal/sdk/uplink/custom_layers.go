package uplink

import (
	"cmp"
	"time"

	"github.com/curvato/steadycall/internal/media/bwe"
	"github.com/curvato/steadycall/internal/media/profile"
)

// Small layers are padded for paddingDuration of each paddingPeriod. A longer period saves
// bytes on an uplink that stays weak, and delays the return of a layer on one that has recovered.
const (
	paddingDuration = 500 * time.Millisecond
	paddingPeriod   = 5 * time.Second
)

// fitCustomLayers sets the limits of layers that can differ from a node's default layers. A node budgets
// each layer at its default bitrate, and caps it only below that. The layers share what its REMB leaves
// beyond that budget, in proportion to the bitrate that each could still use.
func (s *Sender) fitCustomLayers() {
	sources := [...]*videoSource{&s.camera, &s.screen}
	surplus := s.getVideoBudget()
	s.repairBudget.bitrate = s.getNodeEstimate().Scale(repairShare) - profile.UplinkAudioBitrate
	var excess bwe.Bitrate
	for _, source := range sources {
		for index := range source.layers {
			if source.isPublished && source.layers[index].isActive {
				budgeted, allowed := source.getBitrateRange(index)
				share := source.usage.getMediaShare(s.loop.Now())
				s.repairBudget.bitrate -= budgeted
				surplus -= budgeted.Scale(1 / share)
				excess += (allowed - budgeted).Scale(1 / share)
			}
		}
	}
	fraction := min(float64(max(surplus, 0))/float64(max(excess, 1)), 1)
	spare := s.repairBudget.bitrate
	for _, source := range sources {
		var scale float64
		scale, spare = source.getProtectedScale(spare)
		for index := range source.layers {
			layer := &source.layers[index]
			budgeted, allowed := source.getBitrateRange(index)
			layer.maxBitrate = (budgeted + (allowed - budgeted).Scale(fraction)).Scale(scale)
			// The application cannot be expected to reduce its pictures, so a large layer runs at the default layer's minimum.
			height := source.Layers[index].Height
			layer.minBitrate = min(getSimulcastLimits(min(height, source.getDefaultLayer(index).Height)).minBitrate, layer.maxBitrate)
			layer.targetBitrate = min(getSimulcastLimits(height).targetBitrate, layer.maxBitrate)
		}
	}
}

// getSmallLayerPadding returns the bitrate that a node has budgeted for the camera's active layers, if its REMB leaves none for a stopped layer, or 0.
// The pacer pads up to it, since small layers and simple pictures use less. The node's estimate rises only to a multiple of what arrives,
// which would never restart that layer. Beside a screen, only small layers are padded,
// because behind a policer the screen's probes repeat a failed start indefinitely.
// hasSmallLayers reports whether the active layers' maximum bitrates are below their budgets. No paddingBackoff applies then.
func (s *Sender) getSmallLayerPadding() (bitrate bwe.Bitrate, hasSmallLayers bool) {
	if !s.config.HasCustomLayers || !s.camera.isPublished {
		return 0, false
	}
	var budgeted, used bwe.Bitrate
	for index := range s.camera.layers {
		layer, defaultBitrate := &s.camera.layers[index], s.camera.getDefaultLayer(index).Bitrate
		if layer.isActive {
			budgeted, used = budgeted+cmp.Or(layer.bitrateCap, defaultBitrate), used+layer.maxBitrate
		} else if (used < budgeted || !s.screen.isPublished) && s.getVideoBudget() < budgeted+defaultBitrate {
			return budgeted + profile.UplinkAudioBitrate, used < budgeted
		}
	}
	return 0, false
}

// getVideoBudget returns the payload bitrate that the node's REMB implies.
func (s *Sender) getVideoBudget() bwe.Bitrate {
	return profile.ComputeVideoBudget(s.getNodeEstimate(), 0)
}

// getNodeEstimate returns the estimate of the uplink that the node's REMB implies.
func (s *Sender) getNodeEstimate() bwe.Bitrate {
	return cmp.Or(s.receiverLimit, bwe.MaxEstimate) / profile.UplinkPacingGain
}

// getBitrateRange returns the bitrate that a node budgets for a layer, and the most that the node and the application allow.
func (v *videoSource) getBitrateRange(index int) (budgeted, allowed bwe.Bitrate) {
	configured := v.Layers[index].MaxBitrate
	allowed = min(configured, cmp.Or(v.layers[index].bitrateCap, configured))
	return min(allowed, v.getDefaultLayer(index).Bitrate), allowed
}

func (v *videoSource) countActiveLayers() (layerCount int) {
	for index := range v.layers {
		if v.layers[index].isActive {
			layerCount++
		}
	}
	return layerCount
}

func (v *videoSource) getDefaultLayer(index int) profile.DefaultLayer {
	if v.isScreen {
		return profile.ScreenDefaults[index]
	}
	return profile.CameraDefaults[index]
}
