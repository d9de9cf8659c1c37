package search

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/curvato/steadycall/internal/testbed/expectedfailure"
)

func TestOpenFindingsKeepTheFailoverDeadline(t *testing.T) {
	checkOpenFindings(t, "testdata/open")
}

func TestOpenFindingsRepeatNoMessage(t *testing.T) {
	checkOpenFindings(t, "testdata/open-data")
}

func TestOpenFindingsConverge(t *testing.T) {
	checkOpenFindings(t, "testdata/open-convergence")
}

// checkOpenFindings runs each scenario of directory, whose first line describes its failure.
func checkOpenFindings(t *testing.T, directory string) {
	paths, _ := filepath.Glob(directory + "/*.yaml")
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		reason, _, _ := strings.Cut(strings.TrimPrefix(string(text), "# "), "\n")
		t.Run(filepath.Base(path), func(t *testing.T) {
			expectedfailure.Mark(t, reason)
			if failure, err := CheckScenario(t.Context(), string(text)); err != nil || failure != nil {
				t.Errorf("failure %+v, error %v", failure, err)
			}
		})
	}
}
