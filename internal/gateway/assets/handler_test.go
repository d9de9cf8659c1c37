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

func fetchBody(t *testing.T, server http.Handler, urlPath string, header http.Header) string {
	t.Helper()
	request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, urlPath, nil), httptest.NewRecorder()
	request.Header = header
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
		if references := reference.FindAllString(fetchBody(t, server, urlPath, nil), -1); references != nil {
			t.Errorf("%s refers to other files: %q", urlPath, references)
		}
	}
}

func TestLegacyEntryPointsGetTheFilesOfTheirRelease(t *testing.T) {
	server := createHandler(t)
	files, err := readLegacyFiles()
	if err != nil || len(files) == 0 {
		t.Fatalf("readLegacyFiles: %d files, error %v", len(files), err)
	}
	header := http.Header{"Referer": {"https://meet.example.com/meeting/main.js"}, "Sec-Fetch-Site": {"same-origin"}}
	for urlPath, expected := range files {
		isLegacy := fetchBody(t, server, urlPath, header) == string(expected.content)
		if isPage := strings.HasSuffix(urlPath, ".html"); isLegacy == isPage {
			t.Errorf("%s: isLegacy %t, isPage %t", urlPath, isLegacy, isPage)
		}
	}
}

func TestApplicationsGetThePresentSDK(t *testing.T) {
	server := createHandler(t)
	for importer, site := range map[string]string{
		"":                                "none",
		"https://meet.example.com/app.js": "same-origin",
		"https://meet.example.com/app/meeting/main.js": "same-origin",
		"https://app.example.com/meeting/main.js":      "same-site",
	} {
		if !strings.Contains(fetchBody(t, server, sdkPath, http.Header{"Referer": {importer}, "Sec-Fetch-Site": {site}}), "acceptsBeacon") {
			t.Errorf("importer %q did not get the present SDK", importer)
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
