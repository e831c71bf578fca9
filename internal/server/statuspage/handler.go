// Package statuspage renders a fleet.View as one read-only HTML page.
//
// html/template escapes every value, and the content security policy allows only
// the two embedded assets, so text from an untrusted node stays text.
package statuspage

import (
	"bytes"
	"embed"
	"fmt"
	"html/template"
	"net/http"

	"github.com/klauspost/compress/gzhttp"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// maxFilterBytes bounds the work of one request. It fits the maxlength of the input.
const maxFilterBytes = 300

const contentSecurityPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src data:; form-action 'self'; base-uri 'none'"

var (
	//go:embed assets
	assets embed.FS
	//go:embed page.html
	pageSource string

	pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
		"formatCount": units.FormatCount, "formatDuration": units.FormatDuration, "limitMarks": limitMarks,
		"getRatioHealth": getRatioHealth,
	}).Parse(pageSource))
)

// Register serves the page of the node self at /, and its assets.
func Register(mux *http.ServeMux, self identity.Key, getView func() (*fleet.View, error)) {
	mux.Handle("GET /assets/", http.FileServerFS(assets))
	mux.Handle("GET /{$}", gzhttp.GzipHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		filter := request.URL.Query().Get("filter")
		if len(filter) > maxFilterBytes {
			http.Error(writer, fmt.Sprintf("filter has %d bytes, above the limit of %d", len(filter), maxFilterBytes), http.StatusBadRequest)
			return
		}
		view, err := getView()
		content := &page{Err: err}
		if err == nil {
			content = newPage(view, self, filter)
		}
		var document bytes.Buffer
		if err := pageTemplate.Execute(&document, content); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("Cache-Control", "no-store")
		_, _ = document.WriteTo(writer) // fails only if the client has left
	})))
}
