package sdk

import (
	"net/netip"
	"testing"
	"time"
)

func TestCameraWithoutMicrophoneRejoinsWhenItsUplinkIsBlocked(t *testing.T) {
	c := newCall(t)
	c.addCameras(1, 100*time.Millisecond, 1000)
	c.loop.RunFor(5 * time.Second)
	sender := c.owner.calls[1]
	sender.handleDatagram = func(netip.AddrPort, []byte) {}
	c.loop.RunFor(2500 * time.Millisecond)
	expectEqual(t, "rejoin notices after 2.5 s", 0, len(getEvents[Rejoining](sender.fixture)))
	c.loop.RunFor(time.Second)
	expectEqual(t, "rejoin notices after 3.5 s", 1, len(getEvents[Rejoining](sender.fixture)))
}
