package srtp

import (
	"github.com/curvato/steadycall/internal/prefetch"
	"github.com/curvato/steadycall/internal/transport/secure"
)

func (c *sessionCipher) Prefetch(stage int, kind secure.Flow, ssrc uint32) {
	f := [...]*flow{
		secure.InboundRTP: &c.inboundRTP, secure.InboundRTCP: &c.inboundRTCP, secure.OutboundRTP: &c.outboundRTP, secure.OutboundRTCP: &c.outboundRTCP,
	}[kind]
	switch stage {
	case 0:
		prefetch.Object(f)
	case 1:
		prefetch.Target(f.transform)
		prefetch.Slice(f.streams.streams)
	case 2:
		if gcm, isGCM := f.transform.(*gcmTransform); isGCM {
			prefetch.Target(gcm.aead)
		}
		if f.streams.detectsReplays {
			if s := f.streams.findStream(ssrc); s != nil {
				word, _ := s.window.locateBit(s.highestIndex + 1)
				prefetch.Object(word)
			}
		}
	}
}
