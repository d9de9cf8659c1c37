// Command legacyserver serves an archive of commit 7f5a4ee's pages as a gateway of that release does.
// Its argument is the archive's path. It prints its URL as JSON, and exits when its standard input closes.
package main

import (
	"archive/zip"
	"fmt"
	"io"
	"log"
	"mime"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
)

const contentSecurityPolicy = "default-src 'self'; connect-src 'self' ws: wss:; img-src 'self' data: blob:; media-src blob:; base-uri 'none'"

func main() {
	archive, err := zip.OpenReader(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name := strings.Replace("web"+request.URL.Path, "web/admin/", "internal/admin/page/", 1)
		if strings.HasSuffix(name, "/") {
			name += "index.html"
		}
		file, err := archive.Open(name)
		if err != nil {
			http.NotFound(writer, request)
			return
		}
		defer file.Close()
		writer.Header().Set("Content-Type", mime.TypeByExtension(path.Ext(name)))
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-cache")
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		_, _ = io.Copy(writer, file) // It fails only if the browser has closed the connection.
	}))
	fmt.Printf("{\"url\": %q}\n", server.URL)
	_, _ = io.Copy(io.Discard, os.Stdin)
}
