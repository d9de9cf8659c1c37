package admin

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed page/index.html page/status.css page/status.js
var pageFiles embed.FS

// NewPageHandler returns the handler of PagePath. The page holds no data; it reads the API with the visitor's token.
func NewPageHandler() http.Handler {
	files, _ := fs.Sub(pageFiles, "page") // It fails only for an invalid name.
	return http.StripPrefix(PagePath, http.FileServerFS(files))
}
