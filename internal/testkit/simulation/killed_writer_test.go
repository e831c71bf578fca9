package simulation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteOfAKilledCommandCannotOverwriteThatOfTheNext(t *testing.T) {
	runScript(t, settings{VoterCount: 3}, nil, func(t *testing.T, c *cluster) {
		config := c.clientConfig
		config.SharesWriteFence, config.PeerCacheFile = true, filepath.Join(c.directory, "script.peers")
		requireLaterPutWins(t, c, c.openClient("first", "B", config), "first", "second", func() *siteClient {
			// Copies with no lock are what a kill leaves.
			paths, err := filepath.Glob(config.PeerCacheFile + ".*")
			require.NoError(t, err)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(strings.Replace(path, "script.peers", "next.peers", 1), content, 0o600))
			}
			config.PeerCacheFile = filepath.Join(c.directory, "next.peers")
			return c.openClient("second", "B", config)
		})
	})
}
