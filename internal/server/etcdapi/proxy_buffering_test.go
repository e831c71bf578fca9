package etcdapi_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func TestStreamsDisableTheBufferingOfAProxy(t *testing.T) {
	baseURL := "http://" + clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0].EtcdAddress
	for _, call := range []struct{ method, path, body string }{
		{method: http.MethodGet, path: "/v1/events?prefix=a"},
		{method: http.MethodPost, path: "/v3/watch", body: `{"create_request": {"key": "YQ=="}}`},
	} {
		body := strings.NewReader(call.body)
		request, err := http.NewRequestWithContext(newContext(t), call.method, baseURL+call.path, body)
		require.NoError(t, err)
		response, err := new(http.Transport).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, call.path)
		require.Equal(t, "no", response.Header.Get("X-Accel-Buffering"), call.path)
	}
}
