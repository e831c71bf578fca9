package etcdapi

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// ValidateOrigin refuses an entry of Config.AllowedOrigins that no browser sends, or that admits every page.
func ValidateOrigin(origin string) error {
	parsed, err := url.Parse(origin)
	isValid := err == nil && parsed.Scheme != "" && parsed.Host != "" && !strings.Contains(origin, "*") &&
		origin == strings.ToLower(parsed.Scheme+"://"+parsed.Host)
	if !isValid || parsed.Scheme+parsed.Port() == "http80" || parsed.Scheme+parsed.Port() == "https443" {
		return fmt.Errorf("%q is not an origin such as https://dispatch.example.com or http://localhost:8080, "+
			"in lower case and with no wildcard, path or default port", origin)
	}
	return nil
}

// admitOrigins refuses the requests of web pages, except those of allowedOrigins. Without that, any page could use
// the grants of a loopback listener: a browser sends a simple POST before it checks the headers of the response.
func admitOrigins(allowedOrigins []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		origin, site := request.Header.Get("Origin"), request.Header.Get("Sec-Fetch-Site")
		headers := writer.Header()
		headers.Set("Vary", "Origin")
		headers.Set("X-Content-Type-Options", "nosniff")
		switch {
		case origin == "" && site != "cross-site" && site != "same-site": // a program, or a user's own navigation
			next.ServeHTTP(writer, request)
		case !slices.Contains(allowedOrigins, origin):
			writeAPIError(writer, protocol.Errorf(protocol.CodePermissionDenied,
				"the request comes from a web page whose origin %q is not in allowed_origins", origin))
		case request.Method == http.MethodOptions:
			headers.Set("Access-Control-Allow-Origin", origin)
			headers.Set("Access-Control-Allow-Headers", "Content-Type, Last-Event-ID, Request-Id")
			headers.Set("Access-Control-Allow-Private-Network", "true")
			headers.Set("Access-Control-Max-Age", "600")
			writer.WriteHeader(http.StatusNoContent)
		default:
			headers.Set("Access-Control-Allow-Origin", origin)
			next.ServeHTTP(writer, request)
		}
	})
}
