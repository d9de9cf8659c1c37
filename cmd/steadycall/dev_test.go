package main

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestDevPrintsAnExportCommandThatKeepsThePath(t *testing.T) {
	description := clusterDescription{GatewayURLs: []string{"http://127.0.0.1:1"}, TokenKeyFile: "/tmp/Jo's $files/dev.key"}
	var output strings.Builder
	if err := description.writeText(&output); err != nil {
		t.Fatal(err)
	}
	exportCommand := regexp.MustCompile(`export .*`).FindString(output.String())
	actual, err := exec.CommandContext(t.Context(), "sh", "-c", exportCommand+`; printf %s "$STEADYCALL_SECRETS_TOKEN_KEY_FILES"`).CombinedOutput()
	if err != nil || string(actual) != description.TokenKeyFile {
		t.Errorf("%s: expected %q, actual %q, error %v", exportCommand, description.TokenKeyFile, actual, err)
	}
}
