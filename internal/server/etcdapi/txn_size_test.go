package etcdapi_test

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func nestTxn(txn *pb.TxnRequest, levelCount int) *pb.TxnRequest {
	for range levelCount {
		txn = &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: txn}}}}
	}
	return txn
}

// measureAllocatedBytes returns what the process of target allocates during run.
func measureAllocatedBytes(t *testing.T, target *devcluster.Node, run func()) uint64 {
	pattern := regexp.MustCompile(`(?m)^go_memstats_alloc_bytes_total (.*)`)
	fetchTotalBytes := func() uint64 {
		totalBytes, err := strconv.ParseFloat(pattern.FindStringSubmatch(fetchPage(t, target, "/metrics"))[1], 64)
		require.NoError(t, err)
		return uint64(totalBytes)
	}
	startBytes := fetchTotalBytes()
	run()
	return fetchTotalBytes() - startBytes
}

func TestTxnSizeIsCheckedBeforeDecoding(t *testing.T) {
	voter := clustertest.Start(t, devcluster.Options{Voters: 1}).Nodes[0]
	client, httpClient := dial(t, voter), &http.Client{Transport: &http.Transport{}}
	defer httpClient.CloseIdleConnections()
	url := "http://" + voter.EtcdAddress + "/v3/kv/txn"
	const compareCount, maxBytesPerCompare = 500_000, 60

	t.Run("gRPC memory", func(t *testing.T) {
		const emptyCompare = "\x0a\x00"
		txn := &pb.TxnRequest{}
		txn.ProtoReflect().SetUnknown([]byte(strings.Repeat(emptyCompare, compareCount)))
		require.Less(t, measureAllocatedBytes(t, voter, func() {
			_, err := client.Txn(newContext(t), nestTxn(txn, 1))
			require.ErrorIs(t, err, rpctypes.ErrGRPCTooManyOps)
		}), uint64(compareCount*maxBytesPerCompare))
	})
	t.Run("JSON memory", func(t *testing.T) {
		body := `{"failure":[{"requestTxn":{"compare":[` + strings.Repeat("{},", compareCount) + "{}]}}]}"
		require.Less(t, measureAllocatedBytes(t, voter, func() {
			require.Contains(t, sendJSON(t, httpClient, "POST", url, body), `"`+rpctypes.ErrTooManyOps.Error())
		}), uint64(compareCount*maxBytesPerCompare))
	})
	t.Run("HTTP API memory", func(t *testing.T) {
		for _, element := range []string{"{}", "null"} {
			body := `{"then":[` + strings.Repeat(element+",", compareCount) + "{}]}"
			require.Less(t, measureAllocatedBytes(t, voter, func() {
				response := sendJSON(t, httpClient, "POST", "http://"+voter.EtcdAddress+"/v1/complete", body)
				require.Contains(t, response, "transaction is above the limit")
			}), uint64(compareCount*maxBytesPerCompare))
		}
	})
	t.Run("at both limits", func(t *testing.T) {
		const outerCount = protocol.MaxTxnDepth - 1
		read := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("a")}}}
		reads := slices.Repeat([]*pb.RequestOp{read}, protocol.MaxTxnOperations-outerCount)
		txn := nestTxn(&pb.TxnRequest{Success: reads}, outerCount)
		_, err := client.Txn(newContext(t), txn)
		require.NoError(t, err)
		require.Contains(t, sendJSON(t, httpClient, "POST", url, protojson.Format(txn)), "200 OK")
	})
}
