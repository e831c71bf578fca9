package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
)

const sampleConfig = `cluster_id = "000102030405060708090a0b0c0d0e0f"
key_file = "key.pem"
retry_timeout = "2s"

[[seeds]]
key = "0101010101010101010101010101010101010101010101010101010101010101"
role = "voter"
addresses = ["127.0.0.1:7100"]
`

func TestLoadConfig(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.toml")
	load := func(text string) (client.Config, error) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return client.LoadConfig(path)
	}
	config := must(load("\ufeff" + strings.ReplaceAll(sampleConfig, "\n", "\r\n")))
	require.Equal(t, filepath.Join(filepath.Dir(path), "key.pem"), config.KeyFile)
	require.Equal(t, 2*time.Second, config.RetryTimeout.Duration)
	require.NoError(t, config.Save(path))
	require.Equal(t, config, must(client.LoadConfig(path)))

	for _, test := range []struct{ old, replacement, expected string }{
		{"key_file", "keyfile", `line 2: key "keyfile": unknown field`},
		{"key_file", "#", "key_file is missing"},
		{"cluster_id", "#", "cluster_id is missing"},
		{"0e0f", "0e", `line 1: key "cluster_id": cluster ID has 30 characters`},
		{`"voter"`, `"votr"`, `line 7: key "seeds.role": unknown role "votr"`},
		{`"voter"`, `"relay"`, "at least one voter, follower or leaf"},
		{":7100", "", "seed 1: addresses: expected host:port"},
		{"addresses", "#", "at least one seed with addresses"},
		{`retry_timeout = "2s"`, "node_only = true", "node is missing"},
	} {
		_, err := load(strings.Replace(sampleConfig, test.old, test.replacement, 1))
		require.ErrorContains(t, err, test.expected)
	}
}
