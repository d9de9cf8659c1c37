package assets

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
)

func createHandler(t *testing.T) http.Handler {
	t.Helper()
	server, err := NewHandler()
	if err != nil {
		t.Fatal(err)
	}
	return server
}

func fetchBody(t *testing.T, server http.Handler, urlPath string) string {
	t.Helper()
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, urlPath, nil), httptest.NewRecorder()
	server.ServeHTTP(response, request)
	if response.Code != http.StatusOK || response.Body.Len() == 0 {
		t.Fatalf("GET %s: status %d, %d bytes", urlPath, response.Code, response.Body.Len())
	}
	return response.Body.String()
}

func TestEntryPointsLoadNoFileOfAnotherRelease(t *testing.T) {
	server := createHandler(t)
	reference := regexp.MustCompile(`(?m)<\w+ [^>]*\b(src|href)="[^"#:]+["#]|^\s*import\b|^\s*export\b.* from |await import\(|@import +["'u]|[ :]url\(`)
	for _, urlPath := range []string{"/", "/admin/", "/sdk/index.js", "/sdk/keyframe-worker.js", "/keyframe-worker.js"} {
		if references := reference.FindAllString(fetchBody(t, server, urlPath), -1); references != nil {
			t.Errorf("%s refers to other files: %q", urlPath, references)
		}
	}
}

func TestPageWithAMissingModuleIsAnError(t *testing.T) {
	_, err := bundlePage(fstest.MapFS{
		"index.html": {Data: []byte(`<script type="module" src="main.js"></script>`)},
		"main.js":    {Data: []byte(`import './absent.js';`)},
	})
	if err == nil || !strings.Contains(err.Error(), "absent.js") {
		t.Errorf("bundlePage: expected an error that names absent.js, actual %v", err)
	}
}
