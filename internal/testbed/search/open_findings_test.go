package search

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

// Each file's first line says how it misses promise 3.
func TestOpenFindingsKeepTheFailoverDeadline(t *testing.T) {
	paths, _ := filepath.Glob("testdata/open/*.yaml")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		reason, _, _ := strings.Cut(strings.TrimPrefix(string(text), "# "), "\n")
		t.Run(filepath.Base(path), func(t *testing.T) {
			expectedfailure.Mark(t, reason)
			if failure, err := (Options{IsStrict: true}).CheckScenario(t.Context(), string(text)); err != nil || failure != nil {
				t.Errorf("failure %+v, error %v", failure, err)
			}
		})
	}
}
