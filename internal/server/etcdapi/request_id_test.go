package etcdapi_test

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// putWithID puts an empty value at key, and returns once that has applied.
type putWithID func(key, requestID string)

// listPutInterfaces has each way in which a caller without a certificate can give a request ID to target.
func listPutInterfaces(t *testing.T, target *devcluster.Node) map[string]putWithID {
	api, calls := newAPIClient(t, target), dial(t, target)
	interfaces := map[string]putWithID{
		"gRPC": func(key, requestID string) {
			require.NoError(t, calls.put(metadata.AppendToOutgoingContext(newContext(t), "request-id-bin", requestID), key, 0))
		},
		"/v1/ body": func(key, requestID string) {
			api.requirePost("^200", "put", fmt.Sprintf(`{"key": %q, "value": "", "request_id": %q}`, key, requestID))
		},
	}
	for _, header := range []string{"Request-Id", "Grpc-Metadata-Request-Id"} {
		interfaces["/v1/ "+header] = func(key, requestID string) {
			api.requirePost("^200", "put", fmt.Sprintf(`{"key": %q, "value": ""}`, key), header, requestID)
		}
		interfaces["/v3/ "+header] = func(key, requestID string) {
			url, body := "http://"+target.EtcdAddress+"/v3/kv/put", base64.StdEncoding.EncodeToString([]byte(key))
			require.Regexp(t, "^200", sendJSON(t, api.client, "POST", url, `{"key": "`+body+`"}`, header, requestID))
		}
	}
	return interfaces
}

func TestEachFormOfRequestIDAppliesOnceThroughEachPairOfInterfaces(t *testing.T) {
	cluster, admin := startAPICluster(t, devcluster.Options{Voters: 1, Leaves: 1})
	interfaces := listPutInterfaces(t, cluster.Nodes[0])
	leaf := cluster.FindByName("leaf-1")
	leafAPI := newAPIClient(t, leaf)
	interfaces["leaf"] = listPutInterfaces(t, leaf)["/v3/ Request-Id"]
	readMessage := leafAPI.openEvents("prefix=truck/1/flushed", "")
	interfaces["outbox"] = func(key, requestID string) {
		const put = `{"then": [{"op": "put", "key": %q, "value": ""}]`
		leafAPI.requirePost("^202", "enqueue", fmt.Sprintf(put+`, "request_id": %q}`, key, requestID))
		leafAPI.requirePost("^202", "enqueue", fmt.Sprintf(put+"}", "truck/1/flushed"))
		readEvent(readMessage)
	}
	var caseCount uint64
	for firstName, putFirst := range interfaces {
		for secondName, putSecond := range interfaces {
			caseCount++
			for _, id := range []client.RequestID{
				client.RequestID(fmt.Sprint("assign-köln\t", caseCount)), client.NewTimedID(),
				client.SequenceID("scanner", caseCount),
			} {
				key := "truck/1/" + string(id)
				putFirst(key, string(id)+";scope=leaf-1")
				putSecond(key, string(id)+";scope=leaf-1")
				stored, err := admin.Get(t.Context(), key)
				require.NoError(t, err)
				require.EqualValues(t, 1, stored.Version, "%s through %s and %s", id, firstName, secondName)
			}
		}
	}
}

func TestGatewayRefusesARequestIDThatItCannotUse(t *testing.T) {
	cluster, _ := startAPICluster(t, devcluster.Options{Voters: 1, Leaves: 1})
	leaf := cluster.FindByName("leaf-1")
	web, url := newAPIClient(t, leaf).client, "http://"+leaf.EtcdAddress+"/v3/"
	for _, id := range []string{"done-42", "done-42;scope=leaf-2"} {
		const txn = `{"then": [{"op": "append", "key": "truck/1/done", "value": ""}]}`
		newAPIClient(t, leaf).requirePost("^400.*scope", "enqueue", txn, "Request-Id", id)
	}
	const put, lock = `{"key": "dHJ1Y2svMS9h"}`, `{"name": "dHJ1Y2svMS9h"}`
	require.Regexp(t, "^400.*scope=", sendJSON(t, web, "POST", url+"kv/put", put, "Request-Id", "köln"))
	require.Regexp(t, "^400.*scope=", sendJSON(t, web, "POST", url+"lock/lock", lock, "Request-Id", "köln"))
	require.Regexp(t, "^400.*expected one",
		sendJSON(t, web, "POST", url+"kv/put", put, "Request-Id", "a", "Grpc-Metadata-Request-Id", "b"))
}
