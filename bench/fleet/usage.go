package main

import (
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"
)

// sendFunctions are those whose system calls send: the media sockets' queue, and every write to a connection.
var sendFunctions = []string{"udp.(*sendQueue).flush", "tcp.(*Conn).writeBytes", "net.(*netFD).Write", "net.(*netFD).writeBuffers"}

// addUsage adds the CPU time of the machine's sample intervals that overlap the period from startTime to endTime.
func (s *sample) addUsage(machine *machineResult, startTime, endTime time.Time) {
	for index := 1; index < len(machine.Samples); index++ {
		before, after := &machine.Samples[index-1], &machine.Samples[index]
		if after.Time.Before(startTime.Add(sampleInterval/2)) || !before.Time.Before(endTime) {
			continue
		}
		s.Total += after.Total - before.Total
		s.Idle += after.Idle - before.Idle
		s.Disk += after.Disk - before.Disk
		s.Stolen += after.Stolen - before.Stolen
		// The process's times start again after a restart.
		s.ProcessUser += max(0, after.ProcessUser-before.ProcessUser)
		s.ProcessKernel += max(0, after.ProcessKernel-before.ProcessKernel)
	}
}

// countSendingSamples returns how many samples of a CPU profile lie in system calls that send, and how many it has in all.
func countSendingSamples(encoded []byte) (sendingCount, totalCount int64, err error) {
	parsed, err := profile.ParseData(encoded)
	if err != nil {
		return 0, 0, err
	}
	for _, entry := range parsed.Sample {
		var names []string
		for _, location := range entry.Location {
			for _, line := range location.Line {
				names = append(names, line.Function.Name)
			}
		}
		isSending := slices.ContainsFunc(names, func(name string) bool {
			return slices.ContainsFunc(sendFunctions, func(suffix string) bool { return strings.HasSuffix(name, suffix) })
		})
		if totalCount += entry.Value[0]; isSending && strings.Contains(names[0], "Syscall") {
			sendingCount += entry.Value[0]
		}
	}
	return sendingCount, totalCount, nil
}
