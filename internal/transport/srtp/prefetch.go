package srtp

import (
	"github.com/curvato/steadycall/internal/platform/prefetch"
	"github.com/curvato/steadycall/internal/transport/secure"
)

func (c *sessionCipher) Prefetch(stage int, kind secure.Flow) {
	switch stage {
	case 0:
		// The comparison replaces the compiler's nil check, which would read c.
		if c != nil {
			prefetch.Object(&c.flows[kind])
		}
	case 1:
		prefetch.Target(c.flows[kind].gcm.aead)
		prefetch.Slice(c.flows[kind].streams.streams)
	}
}
