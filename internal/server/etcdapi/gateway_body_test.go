package etcdapi_test

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// startChunkedCall sends chunk as the start of a chunked body, and its end if isComplete is set.
func startChunkedCall(t *testing.T, address, path, chunk string, isComplete bool) net.Conn {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	const format = "POST %s HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n"
	request := fmt.Sprintf(format, path, len(chunk), chunk)
	if isComplete {
		request += "0\r\n\r\n"
	}
	go func() { _, _ = socket.Write([]byte(request)) }() // the node stops reading a body that it refuses
	return socket
}

func readStatusCode(t *testing.T, socket net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(socket), nil) //nolint:bodyclose // Close would wait for a watch
	require.NoError(t, err)
	return response.StatusCode
}

func TestChunkedBodyReservesWhatHasArrived(t *testing.T) {
	const shareBytes, stalledBytes, stalledCount = 8_000_000, 1_980_000, 4
	cluster := clustertest.Start(t, devcluster.Options{
		Voters:        1,
		ConfigureNode: func(_ *membership.Member, config *node.Config) { config.MemoryBytes = 100_000_000 },
	})
	voter := cluster.Nodes[0]
	put := func(body string) int {
		return readStatusCode(t, startChunkedCall(t, voter.EtcdAddress, "/v3/kv/put", body, true))
	}
	var sockets []net.Conn
	for range 8 {
		watch := startChunkedCall(t, voter.EtcdAddress, "/v3/watch", `{"create_request": {"key": "YQ=="}}`, false)
		require.Equal(t, http.StatusOK, readStatusCode(t, watch))
		sockets = append(sockets, watch)
	}
	require.Equal(t, http.StatusOK, put(putBody))

	for range stalledCount {
		stalled := startChunkedCall(t, voter.EtcdAddress, "/v3/kv/put", strings.Repeat(" ", stalledBytes), false)
		sockets = append(sockets, stalled)
	}
	waitForUse(t, voter, "receive_bytes", func(used float64) bool { return used >= stalledCount*stalledBytes })
	padding := strings.Repeat(" ", shareBytes-stalledCount*stalledBytes)
	require.Equal(t, http.StatusTooManyRequests, put(padding+putBody))
	require.Equal(t, http.StatusTooManyRequests, put(putBody+padding))

	for _, socket := range sockets {
		socket.Close()
	}
	waitForUse(t, voter, "receive_bytes", isZero)
}

func TestChunkedStreamOutlastsTheLimitsOfOneMessage(t *testing.T) {
	const messageCount = 100 // of 100 kB, which is above the share of 8 MB and the limit of a body
	cluster := clustertest.Start(t, devcluster.Options{
		Voters:        1,
		ConfigureNode: func(_ *membership.Member, config *node.Config) { config.MemoryBytes = 100_000_000 },
	})
	messages := strings.Repeat(strings.Repeat(" ", 100_000)+`{"ID": "7"}`, messageCount)
	socket := startChunkedCall(t, cluster.Nodes[0].EtcdAddress, "/v3/lease/keepalive", messages, false)
	response, err := http.ReadResponse(bufio.NewReader(socket), nil) //nolint:bodyclose // Close would wait for the stream
	require.NoError(t, err)
	decoder := json.NewDecoder(response.Body)
	for range messageCount {
		var renewal map[string]any
		require.NoError(t, decoder.Decode(&renewal))
		require.Contains(t, renewal, "result")
	}
}

func TestFollowerAndLeafLeaveTheJSONRequestLimitToTheLeader(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{
		Voters: 1, Followers: 1, Leaves: 1,
		ConfigureNode: func(member *membership.Member, config *node.Config) {
			if member.Role == membership.RoleVoter {
				config.MaxRequestBytes = 5_000_000
			} else {
				member.Write = []string{"truck/1/"}
			}
		},
	})
	client := &http.Client{Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	put := func(name string, valueBytes int) string {
		encode := base64.StdEncoding.EncodeToString
		body := fmt.Sprintf(`{"key": %q, "value": %q}`, encode([]byte("truck/1/map")), encode(make([]byte, valueBytes)))
		return sendJSON(t, client, "POST", "http://"+cluster.FindByName(name).EtcdAddress+"/v3/kv/put", body)
	}
	require.Contains(t, put("leaf-1", 3_000_000), "200 OK")
	require.Contains(t, put("follower-1", 4_000_000), "200 OK")
	require.Contains(t, put("follower-1", 5_000_000), "request is too large")
}

func TestErrorResponseAnnouncesWhetherItsConnectionCloses(t *testing.T) {
	address := clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0].EtcdAddress
	for name, test := range map[string]struct {
		path, body   string
		expectedCode int
		isReusable   bool
	}{
		"unread body":      {"/v3/kv/missing", `{}`, http.StatusNotFound, false},
		"partly read body": {"/v3/kv/put", "malformed" + strings.Repeat(" ", 10_000), http.StatusBadRequest, false},
		"read body":        {"/v3/kv/put", `{"key": "YQ==", "lease": 7}`, http.StatusNotFound, true},
		"no body":          {"/v3/kv/missing", "", http.StatusNotFound, true},
	} {
		t.Run(name, func(t *testing.T) {
			socket, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer socket.Close()
			require.NoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
			reader := bufio.NewReader(socket)
			sendPost := func(path, body string, expectedCode int) (isReusable bool) {
				const format = "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s"
				_, err := fmt.Fprintf(socket, format, path, len(body), body)
				require.NoError(t, err)
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, expectedCode, response.StatusCode)
				return !response.Close
			}
			isReusable := sendPost(test.path, test.body, test.expectedCode)
			if isReusable {
				sendPost("/v3/kv/put", putBody, http.StatusOK)
			}
			require.Equal(t, test.isReusable, isReusable)
		})
	}
}

// postWholeBody writes all of body before it reads the response, as Python's http.client does.
func postWholeBody(t *testing.T, socket net.Conn, path, body string, isChunked bool) int {
	url := "http://localhost" + path
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
	require.NoError(t, err)
	if isChunked {
		request.ContentLength = -1
	}
	require.NoError(t, request.Write(socket))
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func dialGateway(t *testing.T, address string) net.Conn {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	require.NoError(t, socket.(*net.TCPConn).SetWriteBuffer(128<<10)) // the kernel must not buffer a whole body
	return socket
}

func TestJSONPutAtTheReceiveLimitHasADefiniteOutcome(t *testing.T) {
	const stalledBytes, stalledCount = 3_000_000, 2 // they leave 2 MB of the share
	voter := clustertest.Start(t, devcluster.Options{
		Voters:        1,
		ConfigureNode: func(_ *membership.Member, config *node.Config) { config.MemoryBytes = 100_000_000 },
	}).Nodes[0]
	for range stalledCount {
		const format = "POST /v3/kv/put HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
		_, err := fmt.Fprintf(dialGateway(t, voter.EtcdAddress), format, stalledBytes)
		require.NoError(t, err)
	}
	for name, test := range map[string]struct {
		encodedBytes, expectedCode int
		isChunked                  bool
	}{
		"within the share":         {encodedBytes: 1_800_000, expectedCode: http.StatusOK},
		"above the share":          {encodedBytes: 4_000_000, expectedCode: http.StatusTooManyRequests},
		"chunked, above the share": {encodedBytes: 12_000_000, expectedCode: http.StatusTooManyRequests, isChunked: true},
		"above the body limit":     {encodedBytes: 12_000_000, expectedCode: http.StatusBadRequest},
	} {
		t.Run(name, func(t *testing.T) {
			waitForUse(t, voter, "receive_bytes", func(used float64) bool { return used == stalledCount*stalledBytes })
			body := `{"key": "YQ==", "value": "` + strings.Repeat("A", test.encodedBytes) + `"}`
			socket := dialGateway(t, voter.EtcdAddress)
			require.Equal(t, test.expectedCode, postWholeBody(t, socket, "/v3/kv/put", body, test.isChunked))
		})
	}
}

func TestMalformedJSONStreamIsRefusedAndKeepsItsConnection(t *testing.T) {
	address := clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0].EtcdAddress
	for _, path := range []string{"/v3/lease/keepalive", "/v3/watch"} {
		for _, body := range []string{"{x", "{x" + strings.Repeat(" ", 20_000)} {
			socket := dialGateway(t, address)
			require.Equal(t, http.StatusBadRequest, postWholeBody(t, socket, path, body, false))
			require.Equal(t, http.StatusOK, postWholeBody(t, socket, "/v3/kv/put", putBody, false))
		}
	}
}

func TestMalformedChunkedStreamKeepsItsConnection(t *testing.T) {
	socket := dialGateway(t, clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0].EtcdAddress)
	require.Equal(t, http.StatusBadRequest, postWholeBody(t, socket, "/v3/watch", "{x"+strings.Repeat(" ", 20_000), true))
	require.Equal(t, http.StatusOK, postWholeBody(t, socket, "/v3/kv/put", putBody, false))
}

func TestLargeMalformedPutGetsItsError(t *testing.T) {
	address := clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0].EtcdAddress
	body := "{x" + strings.Repeat(" ", 4_000_000)
	for _, isChunked := range []bool{false, true} {
		require.Equal(t, http.StatusBadRequest, postWholeBody(t, dialGateway(t, address), "/v3/kv/put", body, isChunked))
	}
}

func TestMalformedLaterRequestEndsItsStreamWithAnError(t *testing.T) {
	address := clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0].EtcdAddress
	for path, request := range map[string]string{
		"/v3/lease/keepalive": `{"ID": "7"}`,
		"/v3/watch":           `{"create_request": {"key": "YQ=="}}`,
	} {
		socket := startChunkedCall(t, address, path, request+request+"{x"+request, true)
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err)
		messages, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Regexp(t, `^(\{"result".*\n){2}\{"error".*malformed.*\n$`, string(messages))
		require.Equal(t, http.StatusOK, postWholeBody(t, socket, "/v3/kv/put", putBody, false))
	}
}
