package expectedfailure

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const outcomeVariable = "EXPECTED_FAILURE_OUTCOME"

func TestMarkFailsOnlyATestThatPasses(t *testing.T) {
	if outcome := os.Getenv(outcomeVariable); outcome != "" {
		Mark(t, "the reason")
		switch outcome {
		case "failure":
			t.Fatal("the assertion")
		case "panic":
			panic("the panic")
		}
		return
	}
	for outcome, expectedTexts := range map[string][]string{
		"failure": {"expected failure occurred: the reason", "the assertion"},
		"panic":   {"expected failure occurred: the reason", "the panic"},
		"pass":    {"expected failure did not occur: the reason"},
	} {
		command := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), outcomeVariable+"="+outcome)
		output, err := command.CombinedOutput()
		for _, expected := range expectedTexts {
			if (err != nil) != (outcome == "pass") || !strings.Contains(string(output), expected) {
				t.Errorf("outcome %s: expected %q and an error only for a pass, actual %v and %s", outcome, expected, err, output)
			}
		}
	}
}
