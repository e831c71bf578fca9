package etcdapi_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// putBody puts the key "billing/1".
const putBody = `{"key": "YmlsbGluZy8x", "value": "MQ=="}`

// sendJSON returns the status line and the body of the response. headers holds names and values in turn.
func sendJSON(t *testing.T, client *http.Client, method, url, body string, headers ...string) string {
	t.Helper()
	request, err := http.NewRequestWithContext(newContext(t), method, url, strings.NewReader(body))
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	// protojson varies its spaces on purpose.
	return response.Status + " " + strings.ReplaceAll(string(content), `, "`, `,"`)
}

func TestGateway(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{Voters: 1, Leaves: 1})
	client := &http.Client{Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	for _, node := range cluster.Nodes {
		base := "http://" + node.EtcdAddress
		require.Contains(t, sendJSON(t, client, "GET", base+"/version", ""), `200 OK {"etcdserver":"3.7.0"`)
		require.Contains(t, sendJSON(t, client, "GET", base+"/health", ""), `200 OK {"health":"true"`)
	}
	voter := cluster.Nodes[0]
	put := func(body string, headers ...string) string {
		return sendJSON(t, client, "POST", "http://"+voter.EtcdAddress+"/v3/kv/put", body, headers...)
	}
	require.Contains(t, put(putBody, "Origin", "https://page.example"), "403 Forbidden")
	require.Contains(t, put(putBody, "Host", "page.example"), `must be localhost or a loopback address`)
	require.Contains(t, put(`{"key": `), "400 Bad Request")
	require.Contains(t, put(`{"value": "`+strings.Repeat("A", 2200<<10)+`", "key": "YQ=="}`), "request is too large")

	first := put(putBody, "Grpc-Metadata-Request-Id", "claim-1")
	require.Contains(t, first, `"revision":"2"`, "no refused request has written")
	require.Equal(t, first, put(putBody, "Grpc-Metadata-Request-Id", "claim-1", "Host", "LocalHost:1"))
}

func TestReplicasHaveOneHashForEachRevision(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{Voters: 1, Followers: 1})
	ctx, voter, follower := newContext(t), dial(t, cluster.Nodes[0]), dial(t, cluster.Nodes[1])
	require.NoError(t, voter.put(ctx, "key", 1))
	before, err := voter.HashKV(ctx, &pb.HashKVRequest{})
	require.NoError(t, err)
	require.NoError(t, voter.put(ctx, "key", 2))
	after, err := voter.Hash(ctx, &pb.HashRequest{})
	require.NoError(t, err)
	require.NotEqual(t, before.Hash, after.Hash)
	for revision, expected := range map[int64]uint32{before.HashRevision: before.Hash, after.Header.Revision: after.Hash} {
		actual, err := follower.HashKV(ctx, &pb.HashKVRequest{Revision: revision})
		require.NoError(t, err)
		require.Equal(t, expected, actual.Hash, "revision %d", revision)
	}
	_, err = follower.HashKV(ctx, &pb.HashKVRequest{Revision: after.Header.Revision + 1})
	require.ErrorIs(t, err, rpctypes.ErrGRPCFutureRev)
}

func TestGatewayMarksAReplayedLock(t *testing.T) {
	url := "http://" + clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0].EtcdAddress + "/v3/lock/lock"
	client := &http.Client{Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	for _, expectedHeader := range []string{"", "true"} {
		body := strings.NewReader(`{"name": "YQ=="}`)
		request, err := http.NewRequestWithContext(newContext(t), http.MethodPost, url, body)
		require.NoError(t, err)
		request.Header.Set("Grpc-Metadata-Request-Id", "lock-1")
		response, err := client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.Equal(t, expectedHeader, response.Header.Get("Grpc-Metadata-Request-Id-Replay"))
	}
}
