package compat

import (
	"context"
	"encoding/json"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/compat/internal/cluster"
)

// debianPython sees the Debian packages patroni, python3-etcd and python3-etcd3gw.
const debianPython = "/usr/bin/python3"

func TestPythonClients(t *testing.T) {
	_, others := waitForLeader(t, startPeerlog(t, cluster.PeerlogOptions{}))
	for script, expected := range map[string]string{
		"dispatch.py": "watched truck/7/route = north\nclaimed: True False\nlocked: True renewed: 60\n",
		"patroni_failover.py": `initialized: True False
acquired: True False
both see the leader first
renewed: True
second sees no leader
acquired: True
first sees the leader second
members: ['first', 'second']
`,
	} {
		path := filepath.Join("examples", "python", script)
		command := exec.CommandContext(newContext(t), debianPython, path, others[0].EtcdAddress)
		command.Stderr = t.Output()
		output, err := command.Output()
		require.NoError(t, err, "%s: %s", script, output)
		require.Equal(t, expected, string(output), script)
	}
}

// postJSON returns the status code and the first message of a response, without what identifies the cluster.
func postJSON(t *testing.T, endpoint, path, body string) (statusCode int, message any) {
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+endpoint+path, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&message), path)
	removeIdentity(message)
	return response.StatusCode, message
}

func removeIdentity(message any) {
	fields, _ := message.(map[string]any)
	for name, value := range fields {
		if name == "cluster_id" || name == "member_id" || name == "raft_term" {
			delete(fields, name)
		}
		removeIdentity(value)
	}
}

func TestDifferentialJSON(t *testing.T) {
	etcd, peerlog := startEtcd(t), startPeerlog(t, cluster.PeerlogOptions{Voters: 1}).GetEndpoints()[0]
	// In base64, YQ== is "a", Yg== is "b", and Yi83 is "b/7".
	const leader = `"leader": {"name": "Yg==", "key": "Yi83", "rev": 6, "lease": 7}`
	for _, step := range []struct {
		path, body string
		statusCode int
	}{
		{"/v3/kv/put", `{"key": "YQ==", "value": "Yg==", "unknown_field": 1}`, 200},
		{"/v3beta/kv/range", `{"key": "YQ=="}`, 200},
		{"/v3/kv/txn", `{"compare": [{"key": "YQ==", "target": "VERSION", "version": "1"}],
			"success": [{"requestDeleteRange": {"key": "YQ==", "prev_kv": true}}]}`, 200},
		{"/v3/kv/range", `{"key": "YQ==", "revision": 99}`, 400},
		{"/v3/kv/put", ``, 400},
		{"/v3/kv/put", `{"key": "YQ==", "lease": 7}`, 404},
		{"/v3/kv/missing", `{}`, 404},
		{"/v3/maintenance/hashkv", `{"revision": 99}`, 400},
		{"/v3/watch", `{"create_request": {"key": "YQ=="}}`, 200},
		{"/v3/lease/grant", `{"ID": 7, "TTL": 7200}`, 200},
		{"/v3/lease/keepalive", `{"ID": 7}`, 200},
		{"/v3/lock/lock", `{"name": "Yg==", "lease": "7"}`, 200},
		{"/v3/lock/unlock", `{"key": "Yi83"}`, 200},
		{"/v3/election/leader", `{"name": "Yg=="}`, 500},
		{"/v3/election/campaign", `{"name": "Yg==", "lease": 7, "value": "YQ=="}`, 200},
		{"/v3/election/proclaim", `{` + leader + `, "value": "Yg=="}`, 200},
		{"/v3/election/leader", `{"name": "Yg=="}`, 200},
		{"/v3/election/observe", `{"name": "Yg=="}`, 200},
		{"/v3/election/resign", `{` + leader + `}`, 200},
		{"/v3/kv/lease/revoke", `{"ID": 7}`, 200},
	} {
		expectedCode, expected := postJSON(t, etcd, step.path, step.body)
		actualCode, actual := postJSON(t, peerlog, step.path, step.body)
		require.Equal(t, expected, actual, "%s %s", step.path, step.body)
		require.Equal(t, expectedCode, actualCode, step.path)
		require.Equal(t, step.statusCode, actualCode, "%s: %v", step.path, actual)
	}
}
