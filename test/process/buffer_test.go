package process

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/curvato/steadycall/internal/devcluster"
)

func TestKeyframesThatOverflowSmallSocketBufferAreRepaired(t *testing.T) {
	const senderCount, keyframeSize = 20, 100_000
	cluster := startCluster(t, devcluster.Options{
		StoreCount: 1, GatewayCount: 1, SFUCount: 1, Settings: map[string]string{"sfu.udp_buffer_bytes": "100000"}, // Linux doubles it.
	})
	members := make([]*cameraMember, senderCount)
	for index := range members {
		members[index] = connectCamera(t, cluster, cluster.GatewayURLs[0], fmt.Sprint(index), 3000)
	}
	subscribeInRing(t, members)
	waitForFrames(t, members, 120)
	for _, member := range members {
		member.keyframeSize.Store(keyframeSize)
		member.sentKeyframeCount.Store(0)
		member.RequestKeyframes()
	}
	// The senders pace their keyframes, so only a node that falls behind loses packets.
	node := findOwner(t, cluster)
	waitUntil(t, "the first keyframe", func() bool { return members[0].sentKeyframeCount.Load() > 0 })
	node.Pause()
	time.Sleep(100 * time.Millisecond)
	node.Resume()

	for index, member := range members {
		waitUntil(t, fmt.Sprint("the keyframe at member ", index), func() bool { return member.lastKeyframeSize.Load() == keyframeSize })
	}
	waitForFrames(t, members, 90)
	status, err := node.GetStatus(t.Context())
	requireNoError(t, err)
	if runtime.GOOS == "linux" && status.SFU.Workers[0].Dropped.SocketOverflow == 0 {
		t.Error("SocketOverflow is 0, expected drops")
	}
	for index, member := range members {
		if count := member.sentKeyframeCount.Load(); count > 2 {
			t.Errorf("member %d sent %d keyframes, expected at most 2", index, count)
		}
	}
}
