package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/node"
)

// flushBeforeRotation waits for the writes that the client of configFlag has queued, which a new key would get
// rejected. A node's configuration needs nothing, because an outbox belongs to the leaf's name.
func flushBeforeRotation(ctx context.Context, configFlag string, notes io.Writer) error {
	path, err := getConfigPath(configFlag, "node or client")
	if err != nil || node.IsNodeConfig(path) {
		return err
	}
	config, err := loadClientConfig(path)
	if err != nil {
		return err
	}
	for _, config.Node = range listOwnLeaves(&config) {
		if err := flushOwnWrites(ctx, config, notes); err != nil {
			return fmt.Errorf("the key is unchanged, because it has signed writes that are still queued on %s: %w",
				config.Node, err)
		}
	}
	return nil
}

// listOwnLeaves returns the selected node, and each leaf that is local or listed under [nodes].
func listOwnLeaves(config *client.Config) (names []string) {
	for entryName, entry := range config.Nodes {
		name, isLocal := strings.CutPrefix(entryName, client.LocalNodePrefix)
		if (isLocal || entry.Role == client.RoleLeaf) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if config.Node != "" && !slices.Contains(names, config.Node) {
		names = append(names, config.Node)
	}
	return names
}

// flushOwnWrites only prints a note if the leaf does not answer: it keeps the writes that are rejected.
func flushOwnWrites(ctx context.Context, config client.Config, notes io.Writer) error {
	caller, err := client.New(config)
	if err != nil {
		return err
	}
	defer caller.Close()
	for write, err := range caller.Outbox().List(ctx) {
		hasNoOutbox := errors.Is(err, client.ErrInvalidArgument) || errors.Is(err, client.ErrUnsupported)
		if err != nil && !hasNoOutbox {
			fmt.Fprintf(notes, "peerlog: any write that the old key has queued on %s will be rejected: %v\n", config.Node, err)
		}
		if err == nil && write.IsOwn && write.Err == nil {
			_, err := caller.Outbox().Flush(ctx)
			return err
		}
	}
	return nil
}
