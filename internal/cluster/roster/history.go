package roster

import (
	"cmp"
	"slices"
)

// History relates a room to the losses of the store. It is zero until the first one.
type History struct {
	// Generation is the hash of the latest generation in which an owner has continued the room. StartVersion and
	// StartIndex are the roster version and the index of the last data message from which it did.
	Generation   uint32 `json:"generation,omitzero"`
	StartVersion uint64 `json:"version,omitzero"`
	StartIndex   uint64 `json:"index,omitzero"`
	// Forks is immutable, and in the order of the generations.
	Forks []Fork `json:"forks,omitempty"`
}

// Fork means that the room may have had changes and messages after Version which Generation has lost.
type Fork struct {
	Generation uint32 `json:"generation"`
	Version    uint64 `json:"version"`
}

// GetID returns the Generation of the latest Fork, or 0. A client with another ID may have seen lost changes.
func (h History) GetID() uint32 {
	if len(h.Forks) == 0 {
		return 0
	}
	return h.Forks[len(h.Forks)-1].Generation
}

// FindCommonVersion returns the version up to which the history with id equals h. hasForked is false if it is h.
func (h History) FindCommonVersion(id uint32) (version uint64, hasForked bool) {
	later := h.Forks[1+slices.IndexFunc(h.Forks, func(fork Fork) bool { return fork.Generation == id }):]
	if len(later) == 0 {
		return 0, false
	}
	return later[0].Version, true
}

// AddFork returns h with a Fork at the start of its Generation.
func (h History) AddFork() History {
	if h.GetID() != h.Generation {
		h.Forks = append(slices.Clip(h.Forks), Fork{h.Generation, h.StartVersion})
	}
	return h
}

// GetGeneration returns History.Generation, which earlier releases stored with the messages.
func (h Header) GetGeneration() uint32 {
	return cmp.Or(h.History.Generation, h.Messages.GenerationHash)
}

// NewHistory returns the History of a room that continues from h in generation, and has lost nothing.
func (h Header) NewHistory(generation uint32) History {
	return History{Generation: generation, StartVersion: h.Version, StartIndex: h.Messages.LastIndex, Forks: h.History.Forks}
}

// SetHistory replaces h.History. A new Fork also makes the data log report a gap.
func (h *Header) SetHistory(history History) {
	if history.GetID() != h.History.GetID() {
		h.markMessagesUnverified()
	}
	h.History = history
}

// GetStagedHistory returns the History of the next transaction.
func (w *Writer) GetStagedHistory() History { return w.stagedHeader.History }

// StageHistory is SetHistory for the next transaction. The caller tells the data log of a new Fork.
func (w *Writer) StageHistory(history History) {
	if history.GetID() != w.stagedHeader.History.GetID() {
		w.stagedHeader.Messages.UnverifiedVersion = history.StartVersion
	}
	w.stagedHeader.History = history
	w.StageHeader()
}
