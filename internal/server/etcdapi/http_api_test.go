package etcdapi_test

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/jsonform"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/server/etcdapi"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

const listedOrigin = "https://dispatch.example.com"

// apiClient calls the HTTP API of one node.
type apiClient struct {
	t       *testing.T
	client  *http.Client
	baseURL string
}

func startAPICluster(t *testing.T, options devcluster.Options) (*devcluster.Cluster, *client.Client) {
	options.ConfigureNode = func(member *membership.Member, config *node.Config) {
		config.AllowedOrigins = []string{listedOrigin}
		if member.Role == membership.RoleLeaf {
			member.Write = member.Read
		}
	}
	cluster := clustertest.Start(t, options)
	admin, err := client.Open(cluster.GetClientConfigPath("A"))
	require.NoError(t, err)
	t.Cleanup(func() { admin.Close() })
	return cluster, admin
}

func newAPIClient(t *testing.T, target *devcluster.Node) apiClient {
	web := &http.Client{Transport: &http.Transport{}}
	t.Cleanup(web.CloseIdleConnections)
	return apiClient{t: t, client: web, baseURL: "http://" + target.EtcdAddress + "/v1/"}
}

// requirePost matches the status line and the body of the response against pattern, and returns that body.
func (c apiClient) requirePost(pattern, path, body string, headers ...string) []byte {
	c.t.Helper()
	response := sendJSON(c.t, c.client, "POST", c.baseURL+path, body, headers...)
	require.Regexp(c.t, pattern, response)
	return []byte(response[max(strings.Index(response, "{"), 0):])
}

func (c apiClient) claimJob(options string) (claimed jsonform.Claim) {
	c.t.Helper()
	body := c.requirePost("^200", "claim", `{"queue_prefix": "truck/1/q/", "claim_prefix": "truck/1/run/"`+options+"}")
	require.NoError(c.t, json.Unmarshal(body, &claimed))
	return claimed
}

// openEvents returns a function that reads the fields of the next message.
func (c apiClient) openEvents(query, lastEventID string) (readMessage func() map[string]string) {
	request, err := http.NewRequestWithContext(newContext(c.t), http.MethodGet, c.baseURL+"events?"+query, nil)
	require.NoError(c.t, err)
	request.Header.Set("Last-Event-ID", lastEventID)
	response, err := c.client.Do(request)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { response.Body.Close() })
	require.Equal(c.t, "text/event-stream", response.Header.Get("Content-Type"))
	lines := bufio.NewReader(response.Body)
	return func() map[string]string {
		fields := map[string]string{}
		for {
			line, err := lines.ReadString('\n')
			require.NoError(c.t, err)
			name, value, isField := strings.Cut(strings.TrimSuffix(line, "\n"), ": ")
			if !isField {
				return fields
			}
			fields[name] = value
		}
	}
}

// readEvent skips progress.
func readEvent(readMessage func() map[string]string) map[string]string {
	for {
		if message := readMessage(); message["event"] != "progress" {
			return message
		}
	}
}

func TestAPIWritesThroughEveryRole(t *testing.T) {
	cluster, _ := startAPICluster(t, devcluster.Options{Voters: 1, Leaves: 1})
	voter, leaf := newAPIClient(t, cluster.Nodes[0]), newAPIClient(t, cluster.FindByName("leaf-1"))
	const event = `{"key": "truck/1/done", "value": "a"`
	voter.requirePost(`^200 OK {"log_index":2}`, "append", event+`, "request_id": "a"}`)
	voter.requirePost(`^200 OK {"log_index":2,"is_replay":true}`, "append", event+"}", "Request-Id", "a")
	voter.requirePost(`^409.*"request_id_conflict","may_have_applied":true`, "put", event+`, "request_id": "a"}`)
	voter.requirePost(`^412.*"compare_failed","may_have_applied":false`, "append", event+`, "guard": "lock=7"}`)
	leaf.requirePost(`^400.*scope=`, "append", event+`, "request_id": "a"}`)
	leaf.requirePost(`^403.*may not write`, "append", `{"key": "truck/2/done", "value": ""}`)
	for body, expected := range map[string]string{
		`[]`:                         "^400.*expected a JSON object",
		`{"key": "a"}`:               "^400.*value_base64",
		`{"key": "", "value": ""}`:   "^400.*key is empty",
		event + `, "valeu": ""}`:     "^400.*unknown field",
		event + `, "delay": "-1s"}`:  "^400.*negative",
		event + `,"request_id": ""}`: "^400.*not empty",
		fmt.Sprintf(`{"key": "a", "value": %q}`, strings.Repeat("x", 2<<20)):  "^413",
		fmt.Sprintf(`{"key": "a", "value": %q}`, strings.Repeat("x", 20<<20)): "^413",
	} {
		voter.requirePost(expected, "put", body)
	}

	for name, api := range map[string]apiClient{"voter": voter, "leaf": leaf} {
		api.requirePost("^204", "claim", `{"queue_prefix": "truck/1/q/", "claim_prefix": "truck/1/run/", "wait": "10ms"}`)
		voter.requirePost("^200", "put", `{"key": "truck/1/q/poison", "value_base64": "/w==", "delay": "1s"}`)
		const limit = `, "wait": "1m", "max_attempts": 1, "dead_letter": "truck/1/dead/"`
		claimed := api.claimJob(limit)
		require.Equal(t, []byte{0xff}, claimed.ValueBase64, name)
		api.requirePost(`^200 OK {"ttl_seconds":60}`, "renew", fmt.Sprintf(`{"lease": %q}`, claimed.Lease))
		api.requirePost("^200", "retry", fmt.Sprintf(`{"guard": %q}`, *claimed.Guard))
		api.requirePost("^200", "put", `{"key": "truck/1/q/sound", "value": ""}`)
		claimed = api.claimJob(limit)
		require.Equal(t, "truck/1/run/sound", *claimed.Key, name)
		completion := fmt.Sprintf(`{"guard": %q, "then": [{"op": "put", "key": "truck/1/x", "value": ""}]}`, *claimed.Guard)
		api.requirePost("^200", "complete", completion)
		api.requirePost("^412", "complete", completion)
	}
}

func TestEnqueuedWriteAppliesOnceAfterAnOutage(t *testing.T) {
	cluster, _ := startAPICluster(t, devcluster.Options{Voters: 1, Leaves: 1})
	voter, leaf := newAPIClient(t, cluster.Nodes[0]), newAPIClient(t, cluster.FindByName("leaf-1"))
	const scan = `{"then": [{"op": "append", "key": "truck/%d/scan", "value": %[2]q}], "request_id": "%[2]s;scope=leaf-1"}`
	voter.requirePost("^501.*only a leaf", "enqueue", fmt.Sprintf(scan, 1, "first"))
	leaf.requirePost("^403", "enqueue", fmt.Sprintf(scan, 2, "first"))
	readMessage := leaf.openEvents("prefix=truck/1/", "")
	cluster.Nodes[0].Kill()
	for _, value := range []string{"first", "first", "second"} {
		leaf.requirePost(`^202 Accepted {"id":"\d`, "enqueue", fmt.Sprintf(scan, 1, value))
	}
	require.NoError(t, cluster.Nodes[0].Start())
	for _, expected := range []string{"first", "second"} {
		require.Regexp(t, `"value":"`+expected+`".*"writer":"leaf-1","queued_at"`, readEvent(readMessage)["data"])
	}
}

func TestEventsResumeWithinATransactionOnAnotherNode(t *testing.T) {
	cluster, admin := startAPICluster(t, devcluster.Options{Voters: 1, Followers: 1})
	voter, follower := newAPIClient(t, cluster.Nodes[0]), newAPIClient(t, cluster.FindByName("follower-1"))
	const query = "match=truck/*/done"
	readMessage := voter.openEvents(query, "")
	start := readMessage()
	require.Equal(t, "progress", start["event"])
	_, err := admin.Txn(t.Context(), client.Txn{Then: []client.Op{
		client.OpAppend("truck/1/done", []byte("first\n\nline")),
		client.OpAppend("truck/1/position", nil),
		client.OpPut("truck/2/done", []byte("second")),
	}})
	require.NoError(t, err)
	first := readEvent(readMessage)
	require.Regexp(t, `"type":"append","key":"truck/1/done","value":"first\\n\\nline".*"writer":"\w`, first["data"])

	require.Equal(t, first["data"], readEvent(follower.openEvents(query+"&cursor="+start["id"], ""))["data"])
	readMessage = follower.openEvents(query+"&cursor="+start["id"], first["id"])
	require.Contains(t, readEvent(readMessage)["data"], "second")
	require.NoError(t, cluster.FindByName("follower-1").Stop())
	require.Contains(t, readEvent(readMessage)["data"], `"code":"unavailable"`)

	for query, expected := range map[string]string{
		"prefix=other/&cursor=" + first["id"]: "^400.*other keys",
		"cursor=99":                           "^400.*future_index",
		"cursor=x":                            "^400.*not the cursor",
		"prefx=a":                             "^400.*prefx",
		"match=a*b":                           "^400.*end of a segment",
	} {
		require.Regexp(t, expected, sendJSON(t, voter.client, "GET", voter.baseURL+"events?"+query, ""))
	}
}

func TestEventsRefuseAnExpiredCursor(t *testing.T) {
	cluster, admin := startAPICluster(t, devcluster.Options{Voters: 1})
	voter := newAPIClient(t, cluster.Nodes[0])
	require.NoError(t, admin.SetRetention(t.Context(), 1<<20))
	value := make([]byte, 1<<20)
	require.Eventually(t, func() bool {
		_, _ = rand.Read(value) // it never fails
		_, _ = admin.Put(t.Context(), "position", value)
		status, err := admin.GetStatus(t.Context(), client.PublicKey{})
		var decoded node.Status
		return err == nil && json.Unmarshal(status.Document, &decoded) == nil && decoded.OldestLogIndex > 3
	}, time.Minute, 100*time.Millisecond)
	voter.requirePost("^200", "append", `{"key": "done", "value": "retained"}`)
	response := sendJSON(t, voter.client, "GET", voter.baseURL+"events?prefix=done&cursor=2", "")
	require.Regexp(t, `^410.*"code":"compacted".*"oldest_index":\d`, response)
	require.Contains(t, readEvent(voter.openEvents("prefix=done&from_oldest=true", ""))["data"], "retained")
}

func TestAPIAdmitsOnlyListedOrigins(t *testing.T) {
	cluster, admin := startAPICluster(t, devcluster.Options{Voters: 1})
	voter := newAPIClient(t, cluster.Nodes[0])
	const body = `{"key": "a", "value": ""}`
	for _, headers := range [][]string{
		{"Origin", "https://other.example.com"}, {"Origin", "null"}, {"Origin", listedOrigin + ".example.org"},
		{"Sec-Fetch-Site", "cross-site"}, {"Origin", listedOrigin, "Host", "dispatch.example.com"},
	} {
		voter.requirePost("^403", "put", body, headers...)
		require.Regexp(t, "^403", sendJSON(t, voter.client, "GET", voter.baseURL+"events", "", headers...))
	}
	etcdURL := "http://" + cluster.Nodes[0].EtcdAddress + "/v3/kv/put"
	require.Regexp(t, "^403", sendJSON(t, voter.client, "POST", etcdURL, `{"key": "YQ=="}`, "Origin", listedOrigin))
	_, err := admin.Get(t.Context(), "a")
	require.ErrorIs(t, err, client.ErrKeyNotFound)
	voter.requirePost("^200", "put", body, "Origin", listedOrigin, "Sec-Fetch-Site", "cross-site")

	invalidOrigins := []string{"*", "null", "", "https://*.example.com", listedOrigin + "/", "https://A", "http://a:80"}
	for _, origin := range invalidOrigins {
		require.Error(t, etcdapi.ValidateOrigin(origin), origin)
	}
}
