package node

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// listHTTPHosts returns the DNS names under which the HTTP listener answers.
func (c *Config) listHTTPHosts() []string {
	var hosts []string
	own := []string{c.HTTPAddress, c.ListenAddress}
	for _, address := range slices.Concat(own, c.AdvertiseAddresses, c.HTTPHosts) {
		if host := normalizeHost(address); host != "" {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// normalizeHost returns the host of host or host:port, in lower case and without a final dot.
func normalizeHost(address string) string {
	return strings.TrimSuffix(strings.ToLower((&url.URL{Host: address}).Hostname()), ".")
}

// requireKnownHost refuses a request whose Host is a domain name outside hosts. A web page could
// otherwise point its own name at this listener, and read it from a browser that can reach it.
func requireKnownHost(hosts []string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		host := normalizeHost(request.Host)
		_, err := netip.ParseAddr(host)
		isAddress := err == nil
		// No public site has a name without a dot, such as localhost or voter-1.
		isLocalName := !strings.Contains(host, ".")
		if isAddress || isLocalName || slices.Contains(hosts, host) {
			next.ServeHTTP(writer, request)
			return
		}
		message := fmt.Sprintf("Host %.300q is not a name of this node; use an IP address, or add it to http_hosts", host)
		http.Error(writer, message, http.StatusMisdirectedRequest)
	})
}

// refuseCrossSite keeps a web page from starting work with a request whose response it cannot read.
func refuseCrossSite(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if site := request.Header.Get("Sec-Fetch-Site"); site == "cross-site" || site == "same-site" {
			http.Error(writer, "a page of another origin may not request a profile", http.StatusForbidden)
			return
		}
		next(writer, request)
	}
}
