// Package assets serves the meeting page, the status page and the JavaScript SDK. Each is one self-contained
// response, since a load balancer can send a browser's next request to a gateway of another release.
package assets

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/curvato/steadycall/internal/ops/admin"
	"github.com/curvato/steadycall/web"
)

// basePolicy is a Content Security Policy that lets a page connect to any gateway, and load nothing from elsewhere.
const basePolicy = "default-src 'self'; connect-src 'self' ws: wss:; img-src 'self' data: blob:; media-src blob:; worker-src 'self' blob:; base-uri 'none'"

type asset struct {
	content []byte
	// inlinePolicy is appended to basePolicy. It allows a page's inline elements by their hashes.
	inlinePolicy string
}

type handler struct {
	// bundles has the entry points by URL path.
	bundles map[string]asset
	// sources serves every other path.
	sources http.Handler
}

// NewHandler bundles the embedded sources, and returns the handler of "/".
func NewHandler() (http.Handler, error) {
	meetingPage, meetingErr := bundlePage(web.Files)
	statusPage, statusErr := bundlePage(admin.GetPageFiles())
	sdk, sdkErr := bundleModule(web.Files, "sdk/index.js")
	worker, workerErr := bundleModule(web.Files, "sdk/keyframe-worker.js")
	console, consoleErr := bundleModule(web.Files, "meeting/console.js")
	if err := errors.Join(meetingErr, statusErr, sdkErr, workerErr, consoleErr); err != nil {
		return nil, err
	}
	sources := http.NewServeMux()
	sources.Handle("/", http.FileServerFS(web.Files))
	sources.Handle(admin.PagePath, http.StripPrefix(admin.PagePath, http.FileServerFS(admin.GetPageFiles())))
	return &handler{sources: sources, bundles: map[string]asset{
		"/index.html":                 meetingPage,
		admin.PagePath + "index.html": statusPage,
		"/sdk/index.js":               {content: sdk},
		"/meeting/console.js":         {content: console},
		// The worker's URL is relative to the bundle that contains the SDK.
		"/keyframe-worker.js":     {content: worker},
		"/sdk/keyframe-worker.js": {content: worker},
	}}, nil
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	urlPath := request.URL.Path
	if strings.HasSuffix(urlPath, "/") {
		urlPath += "index.html"
	}
	response, isBundle := h.bundles[urlPath]
	header := writer.Header()
	header.Set("Content-Security-Policy", basePolicy+response.inlinePolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-cache")
	// An application on another origin may import the SDK.
	header.Set("Access-Control-Allow-Origin", "*")
	if !isBundle {
		h.sources.ServeHTTP(writer, request)
		return
	}
	http.ServeContent(writer, request, urlPath, time.Time{}, bytes.NewReader(response.content))
}
