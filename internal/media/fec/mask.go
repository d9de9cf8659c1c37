package fec

// getMask returns the media packets, one bit for each, that repair packet index
// out of repairCount covers.
//
// A browser recovers a packet only from a repair packet that lacks exactly one.
// Two lost media packets are then both recovered if different sets of repair
// packets cover them, and a media packet survives the loss of one repair packet
// if two cover it. So media packets take the distinct pairs of repair packets in
// turn, and then the single ones. Adjacent pairs overlap in a chain, which a
// burst cannot close until it is about repairCount packets long.
func getMask(mediaCount, repairCount, index int) uint64 {
	pairCount := repairCount * (repairCount - 1) / 2
	var mask uint64
	for mediaIndex := range mediaCount {
		position := mediaIndex % (pairCount + repairCount)
		first := position % repairCount
		second := first
		if position < pairCount {
			second = (first + 1 + position/repairCount) % repairCount
		}
		if index == first || index == second {
			mask |= 1 << mediaIndex
		}
	}
	if mask == 0 {
		return 1<<mediaCount - 1
	}
	return mask
}
