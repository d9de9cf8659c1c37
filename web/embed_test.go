package web_test

import (
	"regexp"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
	"github.com/curvato/steadycall/web"
)

func TestMeetingPageLoadsNoScriptOfAnotherRelease(t *testing.T) {
	expectedfailure.Mark(t, "releases serve different modules at the same URL, so a load balancer can mix them")
	page, err := web.Files.ReadFile("index.html")
	if err != nil {
		t.Fatal(err)
	}
	contentHash := regexp.MustCompile(`[0-9a-f]{8}`)
	for _, match := range regexp.MustCompile(`<script[^>]* src="([^"]*)"`).FindAllSubmatch(page, -1) {
		if !contentHash.Match(match[1]) {
			t.Errorf("script URL %q has no content hash", match[1])
		}
	}
}
