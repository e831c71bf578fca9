package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestPausedNodeRefusesTheWriteThatItsSocketHasHeld(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	voter := c.cluster.Nodes[0]
	startAppend := func(requestID string) (readStatusCode func() int) {
		conn, err := net.Dial("tcp", voter.EtcdAddress)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		body := fmt.Sprintf(`{"key": "scan", "value": "", "request_id": %q}`, requestID)
		_, err = fmt.Fprintf(conn, "POST /v1/append HTTP/1.0\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s",
			len(body), body)
		require.NoError(t, err)
		return func() int {
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			return response.StatusCode
		}
	}
	const requestID = "peerlog:window:30s:scan"
	require.NoError(t, voter.Pause())
	waitUntilStopped(t, voter.PID())
	readStatusCode := startAppend(requestID)
	time.Sleep(protocol.GetMaxAttemptAge(requestID))
	require.NoError(t, voter.Resume())
	require.Equal(t, http.StatusServiceUnavailable, readStatusCode())
	for deadline := time.Now().Add(time.Minute); startAppend(requestID)() != http.StatusOK; {
		require.True(t, time.Now().Before(deadline), "the node still refuses the request ID")
		time.Sleep(100 * time.Millisecond)
	}
}
