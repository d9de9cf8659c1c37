package sdp

import (
	"strings"
	"testing"
)

func FuzzParsePartialAnswer(f *testing.F) {
	sections := strings.SplitN(BuildAnswer(Answer{Transport: testTransport}, 1), "\r\nm=", 3)
	seed := strings.ReplaceAll(sections[0]+"\r\nm="+sections[1]+"\r\n", "setup:active", "setup:passive")
	if _, isPartial := ParsePartialAnswer(seed); !isPartial {
		f.Fatalf("expected a partial answer in %q", seed)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text string) {
		transport, isPartial := ParsePartialAnswer(text)
		if !isPartial {
			return
		}
		if whole, err := ParseAnswer(BuildAnswer(Answer{Transport: transport}, 1)); err != nil || whole.Transport != transport {
			t.Errorf("the whole answer with %+v: actual %+v, error %v", transport, whole.Transport, err)
		}
	})
}
