// Package hugepage puts the Go heap and the machine code on transparent huge pages, on Linux, which halves
// the cost of a cache miss in a virtual machine (journal/media-cost.md).
package hugepage

// MaxServerBytes is a limit for the reservation of a process that shares its machine.
// The runtime's own tables take a thousandth of a reservation, used or not.
const MaxServerBytes = 4 << 30
