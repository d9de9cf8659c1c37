package assets

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"strings"

	"github.com/evanw/esbuild/pkg/api"
)

// referencePattern matches an element that loads a file. Exactly one of its groups has the file's name.
var referencePattern = regexp.MustCompile(`<link [^>]*href="([^":]+)"[^>]*>|<script [^>]*src="([^"]+)"[^>]*></script>`)

// bundlePage returns the index.html of files with its scripts, style sheets and icon inline.
func bundlePage(files fs.FS) (asset, error) {
	page, err := fs.ReadFile(files, "index.html")
	page = referencePattern.ReplaceAllFunc(page, func(reference []byte) []byte {
		element, inlineErr := buildInlineElement(files, referencePattern.ReplaceAllString(string(reference), "$1$2"))
		err = errors.Join(err, inlineErr)
		return element
	})
	return asset{content: page, inlinePolicy: buildDirective(page, "script") + buildDirective(page, "style")}, err
}

func buildInlineElement(files fs.FS, name string) ([]byte, error) {
	content, err := fs.ReadFile(files, name)
	switch path.Ext(name) {
	case ".js":
		content, err = bundleModule(files, name)
		return fmt.Appendf(nil, `<script type="module">%s</script>`, content), err
	case ".css":
		return fmt.Appendf(nil, `<style>%s</style>`, content), err
	case ".svg":
		return fmt.Appendf(nil, `<link rel="icon" href="data:image/svg+xml;base64,%s">`, base64.StdEncoding.EncodeToString(content)), err
	default:
		return nil, fmt.Errorf("inline %s: the extension is not .js, .css or .svg", name)
	}
}

// buildDirective returns the Content Security Policy directive that allows the page's elements with tagName.
func buildDirective(page []byte, tagName string) string {
	sources := []string{"'self'"}
	// A browser hashes the text after it has normalized the line endings.
	text := strings.ReplaceAll(string(page), "\r\n", "\n")
	for _, element := range regexp.MustCompile(`(?s)<`+tagName+`[^>]*>(.*?)</`+tagName+`>`).FindAllStringSubmatch(text, -1) {
		hash := sha256.Sum256([]byte(element[1]))
		sources = append(sources, "'sha256-"+base64.StdEncoding.EncodeToString(hash[:])+"'")
	}
	return "; " + tagName + "-src " + strings.Join(sources, " ")
}

// bundleModule returns one ES module that has the exports of entryName and no imports.
func bundleModule(files fs.FS, entryName string) ([]byte, error) {
	result := api.Build(api.BuildOptions{
		EntryPoints: []string{entryName},
		Bundle:      true,
		Format:      api.FormatESModule,
		Plugins: []api.Plugin{{Name: "embedded", Setup: func(build api.PluginBuild) {
			build.OnResolve(api.OnResolveOptions{Filter: "."}, func(request api.OnResolveArgs) (api.OnResolveResult, error) {
				return api.OnResolveResult{Path: path.Join(path.Dir(request.Importer), request.Path), Namespace: "steadycall"}, nil
			})
			build.OnLoad(api.OnLoadOptions{Filter: "."}, func(request api.OnLoadArgs) (api.OnLoadResult, error) {
				source, err := fs.ReadFile(files, request.Path)
				return api.OnLoadResult{Contents: new(string(source))}, err
			})
		}}},
	})
	if len(result.Errors) > 0 {
		return nil, fmt.Errorf("bundle %s: %s", entryName, strings.Join(api.FormatMessages(result.Errors, api.FormatMessagesOptions{}), ""))
	}
	return result.OutputFiles[0].Contents, nil
}
