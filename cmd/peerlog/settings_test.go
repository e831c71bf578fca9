package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/node"
)

const sampleMembers = `[[members]]
name = "voter-1"
role = "voter"
addresses = ["127.0.0.1:7100"]

[[members]]
name = "admin"
role = "client"
`

func runInit(t *testing.T, expectedCode int, members string) string {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("members.toml", []byte(members), 0o600))
	return checkCommand(t, expectedCode, "init", "--members=members.toml", "--dir=cluster")
}

func TestFlagsOverrideVariables(t *testing.T) {
	runInit(t, 0, sampleMembers)
	t.Setenv("PEERLOG_CONFIG", filepath.Join("cluster", "voter-1", "node.toml"))
	t.Setenv("PEERLOG_LISTEN_ADDRESS", "127.0.0.1:1")
	t.Setenv("PEERLOG_MAX_CHILDREN", "-2")
	t.Setenv("PEERLOG_MAX_CHILDS", "4")
	output := checkCommand(t, 0, "node", "--print-config", "--max-children=3", "--relay-only")
	for _, expected := range []string{"listen_address = '127.0.0.1:1'", "max_children = 3", "relay_only = true", "ignoring the variable PEERLOG_MAX_CHILDS"} {
		require.Contains(t, output, expected)
	}
	require.Contains(t, checkCommand(t, exitFailure, "node", "--print-config"), "PEERLOG_MAX_CHILDREN: max_children is -2")
	require.Contains(t, checkCommand(t, exitUsage, "node", "--print-config", "--retention-bytes=4GB"), `invalid integer "4GB"`)

	t.Setenv("PEERLOG_NODE", "voter-1")
	config, err := loadClientConfig(filepath.Join("cluster", "admin", "client.toml"))
	require.NoError(t, err)
	require.Equal(t, "voter-1", config.Node)
}

func TestEverySettingIsDocumentedAndAssignable(t *testing.T) {
	page, err := os.ReadFile("../../docs/configuration.md")
	require.NoError(t, err)
	for _, setting := range configfile.ListSettings(&node.Config{}) {
		require.NotEmpty(t, setting.Help, setting.Key)
		require.Contains(t, string(page), "`"+setting.Key+"`")
		require.NotPanics(t, func() { _ = setting.Assign(&node.Config{}, "1") })
	}
}

func TestMemberFileErrorsNameTheLine(t *testing.T) {
	for addition, expected := range map[string]string{
		"site = 'north east'":                           `line 9: member "admin": site "north east"`,
		"\naddresses = ['localhost']":                   `line 10: member "admin": expected host:port`,
		"[[members]]\nrole = 'leaf'\nname = 'admin'":    `line 11: two members have the name "admin"`,
		"[[members]]\nname = 'truck-7'":                 `line 9: member "truck-7": role is missing`,
		"[[members]]\nname = '../truck'\nrole = 'leaf'": `line 10: member "../truck": name must have`,
		"[[members]]\nname = 'relay-1'\nrole = 'relay'": `line 9: relay "relay-1" needs addresses`,
	} {
		require.Contains(t, runInit(t, exitFailure, sampleMembers+addition), "members.toml: "+expected)
		require.NoDirExists(t, "cluster")
	}
}
