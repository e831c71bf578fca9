package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

func TestImportReadsTheOutputOfGet(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	c.run(0, "put", "truck/empty", "")
	c.run(0, "put", "truck/text", "\"north\"\n\x7f<é>")
	c.withStdin(`{"then":[{"op":"put","key_base64":"dHJ1Y2sv/wA=","value_base64":"AP8K"}]}`).run(0, "txn")
	expected, _ := c.run(0, "get", "--prefix", "")
	exported, _ := c.run(0, "get", "--prefix", "", "--json")
	path := filepath.Join(t.TempDir(), "keys.json")
	require.NoError(t, os.WriteFile(path, []byte(exported), 0o600))

	for _, source := range []string{path, "-"} {
		c.run(0, "del", "--prefix", "truck/")
		c.withStdin(exported).requireOutput(`{"imported":3,"already_imported":0,"skipped":0}`+"\n",
			"import", source, "--json")
		c.requireOutput(expected, "get", "--prefix", "")
	}
	c.withStdin("\n{}").requireFailure(exitFailure, "line 2: ", "import")
	c.requireFailure(exitUsage, "skip or permanent", "import", "--leased-keys", "keep")
}

func TestImportSurvivesAKillAndALostLeader(t *testing.T) {
	const lineCount = 60_000
	c := startCommandLine(t, devcluster.Options{Voters: 3})
	lines := make([]string, lineCount)
	for number := range lines {
		lines[number] = fmt.Sprintf(`{"key":"truck/%05d","value":"%0100d"}`+"\n", number, number)
	}
	// startImport returns when the command has read all but a few buffers of the first endLine lines.
	startImport := func(endLine int) (input io.WriteCloser, process *os.Process, wait func() error) {
		command := c.newCommand(t.Context(), "import", "--retry-timeout", "1m")
		command.Stdin = nil
		input, err := command.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = io.WriteString(input, strings.Join(lines[:endLine], ""))
		require.NoError(t, err)
		return input, command.Process, command.Wait
	}

	_, process, wait := startImport(lineCount / 3)
	require.NoError(t, process.Kill())
	require.Error(t, wait())

	leader, err := c.cluster.WaitForLeader(t.Context())
	require.NoError(t, err)
	input, _, wait := startImport(2 * lineCount / 3)
	leader.Kill()
	_, err = io.WriteString(input, strings.Join(lines[2*lineCount/3:], ""))
	require.NoError(t, err)
	require.NoError(t, input.Close())
	require.NoError(t, wait())

	reader, err := client.Open(c.configPath)
	require.NoError(t, err)
	defer reader.Close()
	page, err := reader.List(t.Context(), client.Prefix(""))
	require.NoError(t, err)
	require.Equal(t, lineCount, len(page.KeyValues))
	for number, keyValue := range page.KeyValues {
		require.Equal(t, lines[number], fmt.Sprintf(`{"key":%q,"value":%q}`+"\n", keyValue.Key, keyValue.Value))
		require.EqualValues(t, 1, keyValue.Version, keyValue.Key)
	}
}
