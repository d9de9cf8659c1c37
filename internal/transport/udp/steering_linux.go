//go:build !portableudp

package udp

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// maxSteeringRanges keeps the program within the kernel's 4,096 instructions.
	maxSteeringRanges = 3400
	// maxBlockRanges keeps a block's jumps within their 8-bit offsets.
	maxBlockRanges = 120
	// networkOffset addresses the IP header (SKF_NET_OFF, -0x100000).
	networkOffset = 0xFFF00000
)

// keyRange sends the keys from firstKey up to the next range to one socket.
type keyRange struct{ firstKey, socketIndex uint32 }

// SetSteering makes the kernel deliver each listed source's datagrams to the
// socket with the given index, in the order of binding to the shared port. It
// is a hint: unlisted sources, colliding sources and those beyond about 3,400
// reach any socket. It is safe for concurrent use, but not with Close.
//
// Classic BPF needs no privilege but has no maps, so the table is compiled into a binary search.
func (s *Socket) SetSteering(socketIndexes map[netip.AddrPort]int) error {
	if len(socketIndexes) == 0 {
		return nil
	}
	ranges := make([]keyRange, 0, len(socketIndexes))
	for source, index := range socketIndexes {
		ip := source.Addr().As16()
		ranges = append(ranges, keyRange{binary.BigEndian.Uint32(ip[12:]) ^ uint32(source.Port())<<16, uint32(index)})
	}
	slices.SortFunc(ranges, func(first, second keyRange) int { return cmp.Compare(first.firstKey, second.firstKey) })
	ranges = slices.CompactFunc(ranges, func(first, second keyRange) bool { return first.socketIndex == second.socketIndex })
	if len(ranges) > maxSteeringRanges {
		// For an index out of range the kernel hashes, so that no one socket gets all the remaining sources.
		ranges = ranges[:maxSteeringRanges]
		ranges[maxSteeringRanges-1].socketIndex = math.MaxUint32
	}
	program := appendSearch(slices.Clone(loadKey), ranges)
	filter := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	if err := unix.SetsockoptSockFprog(s.descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &filter); err != nil {
		return fmt.Errorf("attach a steering program of %d instructions (limited by net.core.optmem_max): %w", len(program), err)
	}
	return nil
}

// loadKey computes (source port << 16) ^ (last four bytes of the source IP).
// It assumes IP headers without options.
var loadKey = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: networkOffset},
	{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: 6 << 4, Jt: 4},
	// IPv4
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: networkOffset + 12},
	{Code: unix.BPF_MISC | unix.BPF_TAX},
	{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: networkOffset + 20},
	{Code: unix.BPF_JMP | unix.BPF_JA, K: 3},
	// IPv6
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: networkOffset + 20},
	{Code: unix.BPF_MISC | unix.BPF_TAX},
	{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: networkOffset + 40},

	{Code: unix.BPF_ALU | unix.BPF_LSH | unix.BPF_K, K: 16},
	{Code: unix.BPF_ALU | unix.BPF_XOR | unix.BPF_X},
}

func appendSearch(program []unix.SockFilter, ranges []keyRange) []unix.SockFilter {
	if len(ranges) <= maxBlockRanges {
		return appendBlock(program, ranges)
	}
	middle := len(ranges) / 2
	program = append(program,
		unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: ranges[middle].firstKey, Jf: 1},
		unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JA})
	lowerStart := len(program)
	program = appendSearch(program, ranges[:middle])
	program[lowerStart-1].K = uint32(len(program) - lowerStart)
	return appendSearch(program, ranges[middle:])
}

// appendBlock emits one comparison per range boundary, in preorder, and then
// one return instruction per socket, which the comparisons share.
func appendBlock(program []unix.SockFilter, ranges []keyRange) []unix.SockFilter {
	returnsStart := len(program) + len(ranges) - 1
	var returns []unix.SockFilter
	var appendNode func(ranges []keyRange) (entry int)
	appendNode = func(ranges []keyRange) int {
		if len(ranges) == 1 {
			instruction := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: ranges[0].socketIndex}
			if !slices.Contains(returns, instruction) {
				returns = append(returns, instruction)
			}
			return returnsStart + slices.Index(returns, instruction)
		}
		middle, entry := len(ranges)/2, len(program)
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: ranges[middle].firstKey})
		lower, upper := appendNode(ranges[:middle]), appendNode(ranges[middle:])
		program[entry].Jf, program[entry].Jt = uint8(lower-entry-1), uint8(upper-entry-1)
		return entry
	}
	appendNode(ranges)
	return append(program, returns...)
}
