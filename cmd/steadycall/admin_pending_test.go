package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestPendingRestrictionFailsTheCommandAndKeepsItsJSON(t *testing.T) {
	const body = `{"enforced":false,"pending":["ada"]}` + "\n"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusAccepted)
		_, _ = io.WriteString(writer, body)
	}))
	defer server.Close()
	t.Setenv("STEADYCALL_ADMIN_TOKEN", "token")
	for flag, expectedOutput := range map[string]string{"--json=true": body, "--json=false": ""} {
		var output strings.Builder
		command := newAdminCommand()
		command.SilenceUsage, command.SilenceErrors = true, true
		command.SetOut(&output)
		command.SetArgs([]string{"remove", "standup", "ada", "--url", server.URL, flag})
		err := command.ExecuteContext(t.Context())
		if err == nil || !strings.Contains(err.Error(), `not proven to be enforced for ["ada"]`) || output.String() != expectedOutput {
			t.Errorf("%s printed %q with error %v, expected %q and an error that names ada", flag, output.String(), err, expectedOutput)
		}
	}
}
