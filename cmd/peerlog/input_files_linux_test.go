package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

func TestTokensAndMemberListsMayHaveAByteOrderMark(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	token, _ := c.run(0, "member", "token", "--role", "leaf", "--read", "truck/{name}/")
	members, _ := c.run(0, "member", "list", "--json")
	for _, form := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		saveText := func(text string) (path string, content []byte) {
			content, err := form.NewEncoder().Bytes([]byte(text))
			require.NoError(t, err)
			path = filepath.Join(t.TempDir(), "input")
			require.NoError(t, os.WriteFile(path, content, 0o600))
			return path, content
		}
		path, content := saveText(token)
		command := &cobra.Command{}
		command.SetContext(t.Context())
		command.SetIn(bytes.NewReader(content))
		for _, argument := range []string{path, "-"} {
			_, _, err := readToken(command, argument)
			require.NoError(t, err, "%v from %s", form, argument)
		}
		path, _ = saveText(members)
		c.run(0, "member", "update", "--file", path)
	}
}

func TestMemberAddIsRepeatedAfterAFailedWrite(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	for file, maxFileBytes := range map[string]int{"key": 0, "config": 150} {
		directory, name := t.TempDir(), "truck-"+file
		membersPath := filepath.Join(directory, "members.toml")
		members := fmt.Sprintf("[[members]]\nname = %q\nrole = 'leaf'\nread = ['truck/']\n", name)
		require.NoError(t, os.WriteFile(membersPath, []byte(members), 0o600))
		arguments := []string{"member", "add", "--file", membersPath, "--dir", directory, "--config", c.configPath}
		limit := []string{fmt.Sprint("--fsize=", maxFileBytes), clustertest.BuildExecutable(t)}
		output, err := exec.CommandContext(t.Context(), "prlimit", append(limit, arguments...)...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "file too large")
		require.Contains(t, string(output), filepath.Join(directory, name))

		c.run(0, arguments...)
		_, err = identity.LoadPrivateKey(filepath.Join(directory, name, node.KeyFileName))
		require.NoError(t, err)
		_, err = node.LoadConfig(filepath.Join(directory, name, node.NodeConfigName))
		require.NoError(t, err)
	}
}
