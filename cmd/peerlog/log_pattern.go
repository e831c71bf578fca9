package main

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// patternFlag makes the PREFIX argument of a command a pattern.
type patternFlag struct{ isPattern bool }

func addPatternFlag(command *cobra.Command) *patternFlag {
	flag := &patternFlag{}
	command.Flags().BoolVar(&flag.isPattern, "match", false,
		"treat PREFIX as a pattern such as 'truck/*/done/', in which * matches up to the next slash")
	return flag
}

// selectKeys takes the optional argument PREFIX.
func (f *patternFlag) selectKeys(in *invocation, arguments []string) (client.Range, client.WatchOption, error) {
	prefix := strings.Join(arguments, "")
	if !f.isPattern {
		if strings.Contains("/"+prefix+"/", "/*/") {
			in.command.PrintErrf("peerlog: the * in %q matches only itself; pass --match for a pattern\n", prefix)
		}
		return client.Prefix(prefix), client.Match(""), nil
	}
	filter := protocol.KeyFilter{Pattern: prefix}
	if err := filter.Validate(protocol.NewPrefixRange(nil)); err != nil {
		return client.Range{}, nil, newUsageError("%v", err)
	}
	return client.Prefix(protocol.GetPatternPrefix(prefix)), client.Match(prefix), nil
}
