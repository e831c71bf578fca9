package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
)

func newMemberUpdateSeedsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "update-seeds FILE...",
		Short: "Replace the seeds in config files by the current voters and relays",
		Long: `Replace the seeds in the config files of nodes or clients by the current voters and relays.

Every other setting and every comment stays, as does a seed that is a current follower or leaf.`,
		Example: "  peerlog member update-seeds cluster/*/node.toml cluster/*/client.toml",
		Args:    cobra.MinimumNArgs(1),
	}
	return bindClient(command, readFlags, func(ctx context.Context, in *invocation, paths []string) error {
		list, err := in.client.ListMembers(ctx, getConsistency[client.ConsistencyOption](in)...)
		if err != nil {
			return err
		}
		var failures error
		for _, path := range paths {
			if err := node.UpdateSeeds(path, in.config.ClusterID, list.Members); err != nil {
				failures = errors.Join(failures, err)
				continue
			}
			in.printResult(map[string]string{"updated": path}, "updated %s", path)
		}
		return failures
	})
}

// isTruncatedByRedirection reports whether the shell has emptied the file at path in order to make it output.
func isTruncatedByRedirection(path string, output io.Writer) bool {
	outputFile, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	outputInfo, outputErr := outputFile.Stat()
	info, err := os.Stat(path)
	return err == nil && outputErr == nil && os.SameFile(info, outputInfo) && info.Size() == 0
}

// rebuildClientConfig stands in for the lost file at path, with the key and the peer cache beside it.
func rebuildClientConfig(path string, warnings io.Writer) (config client.Config, err error) {
	lost := fmt.Sprintf("the shell emptied %s before this command could read it", path)
	config.KeyFile = filepath.Join(filepath.Dir(path), node.KeyFileName)
	seeds, err := readCachedSeeds(&config)
	if err != nil {
		return config, fmt.Errorf("%s, and it cannot be rebuilt; pass another client's --config: %w", lost, err)
	}
	for _, seed := range seeds {
		config.Seeds = append(config.Seeds, client.Seed(seed))
	}
	fmt.Fprintf(warnings, "warning: %s, so any optional settings in it are lost; `member update-seeds` keeps them\n", lost)
	return config, nil
}

// readCachedSeeds also sets the cluster ID of config.
func readCachedSeeds(config *client.Config) (seeds []transport.Seed, err error) {
	privateKey, err := identity.LoadPrivateKey(config.KeyFile)
	if err != nil {
		return nil, err
	}
	directory := filepath.Dir(config.KeyFile)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		name := entry.Name()
		if strings.HasPrefix(name, node.KeyFileName) && strings.HasSuffix(name, transport.FileCacheSuffix) {
			names = append(names, name)
		}
	}
	if len(names) != 1 {
		return nil, fmt.Errorf("%s has %d peer caches, expected 1", directory, len(names))
	}
	content, err := os.ReadFile(filepath.Join(directory, names[0]))
	if err != nil {
		return nil, err
	}
	config.ClusterID, seeds, err = transport.ReadCachedSeeds(content, privateKey.Public())
	return seeds, err
}
