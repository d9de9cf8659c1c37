package sdp

import (
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/media/profile"
)

func TestParseAnswerReadsDeclaredSSRCsWithoutSimulcast(t *testing.T) {
	answer := BuildAnswer(Answer{Transport: newOfferConfig().Transport}, 1)
	single := strings.ReplaceAll(answer, "a=simulcast:", "a=x-removed:")
	for _, test := range []struct {
		answer, lines string
		expected      profile.SSRCPair
	}{
		{single, "a=ssrc:7 cname:x\r\n", profile.SSRCPair{Media: 7}},
		{single, "a=ssrc:8 cname:x\r\na=ssrc:7 cname:x\r\na=ssrc-group:FID 7 8\r\n", profile.SSRCPair{Media: 7, RTX: 8}},
		{single, "a=simulcast:recv 0;1;2\r\na=ssrc:7 cname:x\r\n", profile.SSRCPair{Media: 7}},
		{single, "a=ssrc:seven\r\n", profile.SSRCPair{}},
		{answer, "a=ssrc:7 cname:x\r\n", profile.SSRCPair{}},
	} {
		parsed, err := ParseAnswer(strings.Replace(test.answer, "a=mid:1\r\n", "a=mid:1\r\n"+test.lines, 1))
		if actual := parsed.Capabilities.DeclaredSSRCs; err != nil || actual != [2]profile.SSRCPair{test.expected} {
			t.Errorf("%q: expected %+v for the camera only, actual %+v and error %v", test.lines, test.expected, actual, err)
		}
	}
}
