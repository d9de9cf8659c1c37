package roster

import "slices"

// addDroppedHolders adds to h.DroppedHolders each holder of previous that h does not name. A release adds none.
func (h *Header) addDroppedHolders(previous Header) {
	if h.Owner.Address == "" {
		return
	}
	for _, holder := range previous.ListHolders() {
		if !h.HasHolder(holder) {
			hasSameAddress := func(grant Grant) bool { return grant.Address == holder.Address }
			h.DroppedHolders = append(slices.DeleteFunc(slices.Clone(h.DroppedHolders), hasSameAddress), holder)
		}
	}
}

// RemoveDroppedHolder removes grant from h.DroppedHolders, and reports whether it was listed.
func (h *Header) RemoveDroppedHolder(grant Grant) (wasListed bool) {
	index := slices.Index(h.DroppedHolders, grant)
	if index >= 0 {
		h.DroppedHolders = slices.Concat(h.DroppedHolders[:index], h.DroppedHolders[index+1:])
	}
	return index >= 0
}

// RemoveDroppedHolder removes a dismissed or retired grant from the header of the next write. It does not cause one.
func (w *Writer) RemoveDroppedHolder(grant Grant) { w.stagedHeader.RemoveDroppedHolder(grant) }
