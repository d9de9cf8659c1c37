package assets

import (
	"archive/zip"
	"bytes"
	_ "embed"
	"io/fs"
	"net/http"
	"net/url"
	"strings"

	"github.com/curvato/steadycall/internal/admin"
)

// legacyArchive has the files of commit 7f5a4ee, the last release that served separate modules. During a rolling
// upgrade, an entry point from such a gateway requests them from this one. It is the output of:
//
//	git archive -9 --format=zip 7f5a4ee web/index.html web/meeting 'web/sdk/*.js' internal/admin/page/index.html 'internal/admin/page/status.*'
//
//go:embed release-7f5a4ee.zip
var legacyArchive []byte

// readLegacyFiles returns the files of legacyArchive by URL path.
func readLegacyFiles() (map[string]asset, error) {
	archive, err := zip.NewReader(bytes.NewReader(legacyArchive), int64(len(legacyArchive)))
	if err != nil {
		return nil, err
	}
	prefixReplacer := strings.NewReplacer("web/", "/", "internal/admin/page/", admin.PagePath)
	files := map[string]asset{}
	for _, file := range archive.File {
		if file.Mode().IsDir() {
			continue
		}
		content, err := fs.ReadFile(archive, file.Name)
		if err != nil {
			return nil, err
		}
		files[prefixReplacer.Replace(file.Name)] = asset{content: content}
	}
	return files, nil
}

// isSDKImportOfLegacyPage reports whether a module of commit 7f5a4ee's meeting page requests sdkPath. That page
// needs its own SDK, because its Content Security Policy refuses the workers of the present one.
func isSDKImportOfLegacyPage(request *http.Request) bool {
	importer, err := url.Parse(request.Referer())
	return err == nil && request.URL.Path == sdkPath && request.Header.Get("Sec-Fetch-Site") == "same-origin" &&
		(importer.Path == "/meeting/main.js" || importer.Path == "/meeting/tile.js")
}
