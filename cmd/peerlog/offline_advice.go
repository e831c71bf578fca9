package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/server/fleet"
)

// addOfflineAdvice names, below an error that may be due to this machine's network, the flags that would help.
func (in *invocation) addOfflineAdvice(err error) error {
	isUnavailable := errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrUnknownOutcome)
	if !isUnavailable && !errors.Is(err, fleet.ErrNoNodeReachable) || err.Error() == "" {
		return err
	}
	flags := in.command.Flags()
	switch leafName := findLocalLeaf(in.config); {
	case leafName == "":
	case flags.Lookup("queue") != nil && !in.hasFlag("queue"):
		err = fmt.Errorf("%w\nTo store the write on this machine's leaf, pass --node %s --queue", err, leafName)
	case flags.Lookup("local") != nil && (!in.isLocal || in.config.Node != leafName):
		err = fmt.Errorf("%w\nTo read this machine's leaf while offline, pass --node %s --local", err, leafName)
	}
	return fmt.Errorf("%w\n`peerlog netcheck` with the same --config tests each path to the cluster", err)
}

// findLocalLeaf returns the name of the leaf that a generated config file places on the client's machine, or "".
func findLocalLeaf(config client.Config) string {
	for entryName := range config.Nodes {
		if name, isGenerated := strings.CutPrefix(entryName, client.LocalNodePrefix); isGenerated {
			return name
		}
	}
	return ""
}
