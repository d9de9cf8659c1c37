package spread

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/curvato/steadycall/internal/cluster/wire"
)

// directoryVersions tells which states of a Hub's directory a section lacks. Versions rise over all of a node's Hubs.
type directoryVersions struct {
	// latest is that of the directory, and minBase that of its first form or of the latest one that has lost a section.
	latest, minBase uint64
	// byIndex holds the version in which each state has last changed.
	byIndex map[int]uint64
}

// recordChange takes the directory with version, which follows previous. That is nil for the first.
func (v *directoryVersions) recordChange(previous, next *wire.SectionDirectory, version uint64) {
	byIndex, keptCount := make(map[int]uint64, len(next.States)), 0
	for _, state := range next.States {
		byIndex[state.Index] = version
		if previous == nil {
			continue
		}
		if position, isFound := findState(previous.States, state.Index); isFound {
			if keptCount++; reflect.DeepEqual(previous.States[position], state) {
				byIndex[state.Index] = v.byIndex[state.Index]
			}
		}
	}
	if previous == nil || keptCount < len(previous.States) {
		v.minBase = version
	}
	v.latest, v.byIndex = version, byIndex
}

func findState(states []wire.SectionState, index int) (position int, isFound bool) {
	return slices.BinarySearchFunc(states, index, func(state wire.SectionState, index int) int { return cmp.Compare(state.Index, index) })
}

// addDirectory gives feed the Hub's own state, and those that the section has not acknowledged.
func (s *remoteSection) addDirectory(feed *wire.SectionFeed) {
	h := s.hub
	feed.Directory, feed.DirectoryVersion = h.directory, h.versions.latest
	if h.directory == nil {
		feed.Directory = &wire.SectionDirectory{States: []wire.SectionState{h.describeSelf()}}
		return
	}
	// The feed of a silent section also goes to nodes that may have taken it over.
	if s.status == nil || s.isSilent(h.loop.Now(), suspicionTimeout) ||
		s.status.DirectoryOwner != h.Grant || s.status.DirectoryVersion < h.versions.minBase {
		return
	}
	feed.Directory, feed.DirectoryBase = &wire.SectionDirectory{}, s.status.DirectoryVersion
	for _, state := range h.directory.States {
		if state.Index == 0 || h.versions.byIndex[state.Index] > feed.DirectoryBase {
			feed.Directory.States = append(feed.Directory.States, state)
		}
	}
}

// applyDirectory ignores changes to a directory that this term lacks. Its status then asks for the whole.
func (f *Follower) applyDirectory(feed *wire.SectionFeed) {
	directory, owner := feed.Directory, feed.Directory.States[0].Owner
	if feed.DirectoryBase != 0 {
		if owner != f.directoryOwner || f.directoryVersion < feed.DirectoryBase || f.directoryVersion >= feed.DirectoryVersion {
			return
		}
		directory = &wire.SectionDirectory{States: slices.Clone(f.directory.States)}
		for _, state := range feed.Directory.States {
			if position, isFound := findState(directory.States, state.Index); isFound {
				directory.States[position] = state
			} else {
				directory.States = slices.Insert(directory.States, position, state)
			}
		}
	}
	f.directoryOwner, f.directoryVersion = owner, feed.DirectoryVersion
	f.setDirectory(directory)
}
