package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/network/enrolclient"
	"github.com/delvane/peerlog/internal/node"
)

const (
	defaultEnrolmentTimeout = time.Minute
	maxTokenBytes           = 1 << 20
)

// derivedSettings come from the token and from --dir.
var derivedSettings = []string{"cluster_id", "role", "key_file", "data_dir", "members_file", "permit_file"}

func newJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join TOKEN --name NAME --dir DIR",
		Short: "Make this machine's keys, and add them to a cluster with a token",
		Long: `Make this machine's keys, and add them to a cluster with a token from "peerlog member token".

TOKEN is the token, a file that holds it, or - for standard input. The file is deleted after the join.
The command writes DIR/NAME, and for a leaf also DIR/NAME-app for its application. It needs to reach one
relay or voter, and can be repeated. The flags of a node's settings go into its node.toml.`,
		Example: "  peerlog join token --name truck-7 --dir /var/lib/peerlog --trust-disk-offline",
		Args:    requireArguments("TOKEN"),
	}
	options, flags := node.JoinOptions{Settings: configfile.Overrides{}}, command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.Name, "name", "", "`name` of the new member")
	flags.StringVar(&options.Directory, "dir", "", "parent `directory` for each new member's config file and key")
	timeout, isJSON := addEnrolmentFlags(command)
	addSettingFlags(command, options.Settings, slices.DeleteFunc(configfile.ListSettings(&node.Config{}),
		func(setting configfile.Setting) bool { return slices.Contains(derivedSettings, setting.Key) }))
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Name == "" || options.Directory == "" {
			return newUsageError("--name and --dir are required")
		}
		var tokenPath string
		if options.Token, tokenPath, err = readToken(command, arguments[0]); err != nil {
			return newUsageError("%w", err)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		members, err := node.Join(ctx, options)
		if err != nil {
			return convertEnrolmentError(addNewDiskRemedy(err, &options))
		}
		var lines []string
		for _, member := range members {
			lines = append(lines, fmt.Sprintf("joined as the %s %s, with %s", member.Role, member.Name, member.ConfigPath))
		}
		output := newOutput(command.OutOrStdout(), *isJSON)
		output.printResult(map[string][]node.JoinedMember{"members": members}, "%s", strings.Join(lines, "\n"))
		return errors.Join(output.Flush(), deleteTokenFile(tokenPath))
	}
	return command
}

// addNewDiskRemedy extends the refusal of a name that exists. A device whose disk was replaced has lost its keys.
func addNewDiskRemedy(err error, options *node.JoinOptions) error {
	refusal, isRefusal := errors.AsType[*enrolment.RefusalError](err)
	if !isRefusal || !strings.Contains(refusal.Reason, fmt.Sprintf("name %q belongs to another", options.Name)) {
		return err
	}
	members, _ := enrolment.ListMembers(options.Token.Role, options.Name) // the join has checked the name
	var commands string
	for _, member := range members {
		key, loadErr := identity.LoadPrivateKey(filepath.Join(options.Directory, member.Name, node.KeyFileName))
		if loadErr != nil {
			return err
		}
		commands += fmt.Sprintf("\n  peerlog member update %s --key %s", member.Name, key.Public())
	}
	return enrolment.Refusef("%s. If that is this device with a new disk, have an admin run this, and join again:%s",
		refusal.Reason, commands)
}

func addEnrolmentFlags(command *cobra.Command) (timeout *time.Duration, isJSON *bool) {
	flags := command.Flags()
	return flags.Duration("retry-timeout", defaultEnrolmentTimeout, "how long to retry while no voter answers"),
		flags.Bool("json", false, "print JSON")
}

// readToken also returns the path of the token's file, if it has one. No error quotes argument, which may be a secret.
func readToken(command *cobra.Command, argument string) (token *enrolment.Token, path string, err error) {
	content := []byte(argument)
	if argument == "-" {
		content, err = readLimited(command.Context(), command.InOrStdin(), "standard input", maxTokenBytes)
		if err == nil {
			content, err = configfile.DecodeText(content)
		}
	} else if !strings.HasPrefix(strings.TrimSpace(argument), enrolment.TokenPrefix) {
		path = argument
		content, err = configfile.ReadFile(path)
	}
	if pathError, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return nil, "", fmt.Errorf("TOKEN neither starts with %q nor names a readable file: %w",
			enrolment.TokenPrefix, pathError.Err)
	} else if err != nil {
		return nil, "", err
	}
	token, err = enrolment.ParseToken(string(content))
	return token, path, err
}

// deleteTokenFile keeps a stolen device from adding others. It ignores a pipe, and a link such as /dev/stdin.
func deleteTokenFile(path string) error {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	if err := os.Remove(path); err != nil {
		return fmt.Errorf("the join is complete, but the token is still on this machine: %w", err)
	}
	return nil
}

func convertEnrolmentError(err error) error {
	switch {
	case errors.As(err, new(*enrolment.RefusalError)):
		return &exitError{exitNotApplied, err}
	case errors.Is(err, enrolclient.ErrNoVerdict):
		return &exitError{exitUnknownOutcome, fmt.Errorf("%w\nRepeat the command, which continues with the same keys. "+
			"If only a proxy leads out, set HTTPS_PROXY or dial_proxy", err)}
	default:
		return err
	}
}
