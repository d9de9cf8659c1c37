package wireconv

import (
	"fmt"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/curvato/steadycall/internal/media/forwarder"
	"github.com/curvato/steadycall/internal/sfu/mediaplane"
)

// A field that is added to the media plane's type and not converted fails these properties.
func TestConversionsKeepEveryField(t *testing.T) {
	for name, property := range map[string]any{
		"replica": func(replica mediaplane.Replica) bool {
			return reflect.DeepEqual(&replica, DecodeReplica(EncodeReplica(&replica)))
		},
		"session key": func(key mediaplane.SessionKey) bool { return key == DecodeSessionKey(EncodeSessionKey(key)) },
		"stats": func(stats forwarder.ParticipantStats) bool {
			return fmt.Sprintf("%+v", stats) == fmt.Sprintf("%+v", EncodeStats(stats))
		},
	} {
		if quick.Check(property, &quick.Config{MaxCount: 20, Rand: rand.New(rand.NewSource(1))}) != nil {
			t.Errorf("the conversion of the %s loses a field", name)
		}
	}
}
