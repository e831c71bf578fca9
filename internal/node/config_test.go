package node

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

func writeSingleVoter(t *testing.T) (configPath string) {
	directory, member := t.TempDir(), membership.Member{Name: "voter", Role: membership.RoleVoter}
	_, _, err := WriteCluster(directory, []MemberSpec{{Member: member, Config: Config{MarkerFile: "marker"}}})
	require.NoError(t, err)
	_, _, err = WriteCluster(directory, []MemberSpec{{Member: member}})
	require.ErrorContains(t, err, "already exists")
	return GetConfigPath(directory, &member)
}

func TestLoadConfigNamesTheProblem(t *testing.T) {
	path := writeSingleVoter(t)
	valid, err := os.ReadFile(path)
	require.NoError(t, err)
	for expected, content := range map[string]string{
		"listen_host":                        "listen_host = 'x'\n" + string(valid),
		"line 1: listen_address is invalid":  "listen_address = '7100'\n" + string(valid),
		"below the minimum of 100ms":         "election_timeout = '5ms'\n" + string(valid),
		`line 1: log_format is "xml"`:        "log_format = 'xml'\n" + string(valid),
		"seed 1: key is missing":             strings.Replace(string(valid), "\nkey =", "\n#", 1),
		"line 2: retention_bytes is -1":      "\nretention_bytes = -1\n" + string(valid),
		"must be outside data_dir":           strings.Replace(string(valid), KeyFileName, "data/key.pem", 1),
		`1: key "log_level" is the number 7`: "log_level = 7\n" + string(valid),
		"history_changes is 1000000000":      "history_changes = 1000000000\n" + string(valid),
		"has 9 addresses":                    "advertise_addresses = [" + strings.Repeat("'a:1',", 9) + "]\n" + string(valid),
		"invalid host":                       "advertise_addresses = [' 127.0.0.1:1']\n" + string(valid),
		"unknown role":                       strings.Replace(string(valid), "'voter'", "'leader'", 1),
		"cluster_id is missing":              "",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := LoadConfig(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestRunRefusesAKeyThatIsNotAFoundingVoter(t *testing.T) {
	config, err := LoadConfig(writeSingleVoter(t))
	require.NoError(t, err)
	config.KeyFile += ".other"
	require.NoError(t, identity.GeneratePrivateKey().Save(config.KeyFile))
	require.ErrorContains(t, Run(context.Background(), config, Options{}), "permit.toml is for the key")
}

func TestDataDirectoryHasOneOwnerAndOneUser(t *testing.T) {
	config := Config{DataDirectory: t.TempDir(), ClusterID: identity.NewClusterID(), Role: membership.RoleVoter}
	key := identity.Key{1}
	first, err := OpenDataDirectory(vfs.Default, &config, key)
	require.NoError(t, err)
	_, err = OpenDataDirectory(vfs.Default, &config, key)
	require.ErrorContains(t, err, "in use by another process")
	require.NoError(t, first.Close())

	_, err = OpenDataDirectory(vfs.Default, &config, identity.Key{2})
	require.ErrorContains(t, err, "belongs to the node with key")
	otherCluster, otherRole := config, config
	otherCluster.ClusterID, otherRole.Role = identity.NewClusterID(), membership.RoleLeaf
	_, err = OpenDataDirectory(vfs.Default, &otherCluster, key)
	require.ErrorContains(t, err, "belongs to cluster")
	_, err = OpenDataDirectory(vfs.Default, &otherRole, key)
	require.ErrorContains(t, err, "belongs to a voter")

	ownerPath := filepath.Join(config.DataDirectory, ownerFileName)
	require.NoError(t, os.WriteFile(ownerPath, []byte(`{"format_version": 99}`), 0o600))
	_, err = OpenDataDirectory(vfs.Default, &config, key)
	require.ErrorContains(t, err, "format version 99")
}

func TestRunRefusesAMarkerFileThatCannotBeCreated(t *testing.T) {
	config, err := LoadConfig(writeSingleVoter(t))
	require.NoError(t, err)
	config.MarkerFile = filepath.Join(config.KeyFile, "marker")
	require.ErrorContains(t, Run(t.Context(), config, Options{}), "marker_file "+config.MarkerFile)
}
