package server

import (
	"log/slog"
	"syscall"
	"testing"
)

func setOpenFileLimit(t *testing.T, limit syscall.Rlimit) {
	t.Helper()
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
}

func TestConnectionLimitLeavesOpenFilesForTheMembersOfAFailedGateway(t *testing.T) {
	var original syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original); err != nil {
		t.Fatal(err)
	}
	setOpenFileLimit(t, syscall.Rlimit{Cur: 200, Max: original.Max})
	t.Cleanup(func() { setOpenFileLimit(t, original) })

	for maxConnections, expected := range map[int]int{74: 74, 75: 75, 76: 75, 50_000: 75} {
		actual, maxOpenCount, err := getConnectionLimits(maxConnections, slog.New(slog.DiscardHandler))
		if err != nil || actual != expected {
			t.Errorf("maxConnections %d gives limit %d and error %v, expected %d", maxConnections, actual, err, expected)
		}
		if maxOpenCount != 175 {
			t.Errorf("maxOpenCount is %d, expected 175", maxOpenCount)
		}
	}
}
