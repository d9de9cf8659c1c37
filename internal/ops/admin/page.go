package admin

import (
	"embed"
	"io/fs"
)

//go:embed page/index.html page/status.css page/*.js
var pageFiles embed.FS

// GetPageFiles returns the sources of the page at PagePath. The page holds no data; it reads the API with the visitor's token.
func GetPageFiles() fs.FS {
	files, _ := fs.Sub(pageFiles, "page") // It fails only for an invalid name.
	return files
}
