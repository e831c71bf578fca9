package node

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
)

func getHTTPStatus(config Config, listenerIP, host, path string, header http.Header) int {
	request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.Host, request.Header = host, header
	p := &process{config: config, privateKey: identity.GeneratePrivateKey()}
	p.newHTTPHandler(net.ParseIP(listenerIP)).ServeHTTP(response, request)
	return response.Code
}

func TestHTTPListenerAnswersOnlyToItsOwnNames(t *testing.T) {
	config := Config{
		HTTPAddress:        ":7180",
		AdvertiseAddresses: []string{"voter-1.example.com:7100"},
		HTTPHosts:          []string{"Metrics.example.com"},
	}
	for _, host := range []string{
		"127.0.0.1:7180", "[::1]:7180", "10.0.0.1", "localhost:9000", "voter-1:7180", "",
		"voter-1.example.com", "metrics.example.COM.:7180",
	} {
		require.Equal(t, http.StatusOK, getHTTPStatus(config, "0.0.0.0", host, "/livez", nil), host)
	}
	for _, host := range []string{"page.example.test:7180", "localhost.example.test", "127.0.0.1.example.test"} {
		for _, path := range []string{"/", "/status", "/fleet", "/metrics", "/debug/pprof/heap"} {
			require.Equal(t, http.StatusMisdirectedRequest, getHTTPStatus(config, "127.0.0.1", host, path, nil), host+path)
		}
	}
}

func TestProfilesNeedTheSettingAndLoopback(t *testing.T) {
	const path = "/debug/pprof/goroutine"
	enabled := Config{HTTPProfiles: true}
	require.Equal(t, http.StatusOK, getHTTPStatus(enabled, "127.0.0.1", "localhost", path, nil))
	require.Equal(t, http.StatusForbidden, getHTTPStatus(Config{}, "127.0.0.1", "localhost", path, nil))
	require.Equal(t, http.StatusForbidden, getHTTPStatus(enabled, "0.0.0.0", "localhost", path, nil))
	crossSite := http.Header{"Sec-Fetch-Site": {"cross-site"}}
	require.Equal(t, http.StatusForbidden, getHTTPStatus(enabled, "127.0.0.1", "localhost", path, crossSite))
}
