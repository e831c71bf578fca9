package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

// createRelayToken returns a token that has no address of a voter, as if a firewall hid them.
func (c commandLine) createRelayToken(flags ...string) *enrolment.Token {
	text, _ := c.run(0, append([]string{"member", "token"}, flags...)...)
	token, err := enrolment.ParseToken(text)
	require.NoError(c.t, err)
	for index := range token.Seeds {
		if token.Seeds[index].Role == client.RoleVoter {
			token.Seeds[index].Addresses = nil
		}
	}
	return token
}

// startJoinedNode runs the node name of directory until the test ends.
func (c commandLine) startJoinedNode(directory, name string) {
	process, _ := c.start("node", "--config", filepath.Join(directory, name, node.NodeConfigName),
		"--http-address", "off", "--marker-file", filepath.Join(directory, name+".marker"))
	c.t.Cleanup(func() { _ = process.Wait() })
}

func TestTruckJoinsThroughARelayAndRotatesItsKeys(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1, Relays: 1})
	directory := t.TempDir()
	c.run(0, "put", "truck/7/route", "Lyon")
	token := c.createRelayToken("--role", "leaf", "--read", "truck/{name}/", "--uses", "3", "--expires", "7d")
	tokenPath := filepath.Join(directory, "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(token.Encode()+"\n"), 0o600))

	c.requireFailure(exitFailure, "name must have", "join", tokenPath, "--name", "../7", "--dir", directory)
	c.requireFailure(exitNotApplied, "another member", "join", tokenPath, "--name", "voter-1", "--dir", directory)
	c.run(0, "join", tokenPath, "--name", "7", "--dir", directory, "--trust-disk-offline")
	require.NoFileExists(t, tokenPath)
	c.withStdin(token.Encode()).run(0, "join", "-", "--name", "7", "--dir", directory)
	leafConfigPath := filepath.Join(directory, "7", node.NodeConfigName)
	leafConfig, err := node.LoadConfig(leafConfigPath)
	require.NoError(t, err)
	require.True(t, leafConfig.TrustDiskOffline)

	c.startJoinedNode(directory, "7")
	application := c
	application.configPath = filepath.Join(directory, "7-app", node.ClientConfigName)
	requireLocalRoute := func(route string) {
		c.run(0, "put", "truck/7/route", route)
		c.run(0, "wait", "7")
		stdout, _ := application.run(0, "get", "truck/7/route", "--node", "7", "--local", "--retry-timeout", "30s")
		require.Equal(t, route+"\n", stdout)
	}
	requireLocalRoute("Turin")
	c.run(0, "key", "rotate", "--config", leafConfigPath)
	application.run(0, "key", "rotate")
	requireLocalRoute("Bern")
	c.requireFailure(exitNotApplied, "is a seed", "key", "rotate", "--config", c.cluster.Nodes[0].ConfigPath)

	var listed struct{ Tokens []client.Token }
	c.runJSON(0, &listed, "member", "token", "list")
	require.Len(t, listed.Tokens, 1)
	require.EqualValues(t, 1, listed.Tokens[0].UsedCount)
	c.run(0, "member", "token", "revoke", listed.Tokens[0].ID)
	c.requireFailure(exitNotApplied, "was revoked", "join", token.Encode(), "--name", "8", "--dir", directory)

	stopNodes(t, c.cluster)
	application.requireOutput("Bern\n", "get", "truck/7/route", "--node", "7", "--local")
	application.run(0, "outbox", "list")
	application.requireFailure(exitNotApplied, "may not write", "put", "truck/7/state", "parked", "--queue")
	c.requireFailure(exitUnknownOutcome, "Repeat the command",
		"join", token.Encode(), "--name", "9", "--dir", directory, "--retry-timeout", "100ms")
	requireNoSecret(t, token, directory, c.cluster.Directory)
}

func requireNoSecret(t *testing.T, token *enrolment.Token, directories ...string) {
	secretText := token.Encode()[len(enrolment.TokenPrefix):][:40]
	for _, directory := range directories {
		require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				content, _ := os.ReadFile(path) // the running leaf may delete a file
				hasSecret := strings.Contains(string(content), string(token.Secret[:]))
				require.False(t, hasSecret || strings.Contains(string(content), secretText), path)
			}
			return nil
		}))
	}
}

func TestFollowerJoinsAndKeepsItsDataAcrossARotation(t *testing.T) {
	c := startCommandLine(t, devcluster.Options{Voters: 1})
	directory := t.TempDir()
	token, _ := c.run(0, "member", "token", "--role", "follower", "--site", "A")
	c.run(0, "join", token, "--name", "depot", "--dir", directory)
	c.startJoinedNode(directory, "depot")
	c.run(0, "put", "route", "Lyon")
	c.run(0, "wait", "depot")
	readOwner := func() string {
		content, err := os.ReadFile(filepath.Join(directory, "depot/data/replica/log/owner.json"))
		require.NoError(t, err)
		return string(content)
	}
	owner := readOwner() // has the ID of the log
	c.run(0, "key", "rotate", "--config", filepath.Join(directory, "depot", node.NodeConfigName))
	c.run(0, "put", "route", "Turin")
	c.run(0, "wait", "depot")
	c.requireOutput("Turin\n", "get", "route", "--node", "depot", "--local")
	require.Equal(t, owner, readOwner())
}

func TestTokenErrorsQuoteNoSecret(t *testing.T) {
	const secret = "c2VjcmV0c2VjcmV0c2VjcmV0"
	for _, argument := range []string{secret, enrolment.TokenPrefix + secret, strings.Repeat(secret, 20)} {
		require.NotContains(t, checkCommand(t, exitUsage, "join", argument, "--name", "7", "--dir", t.TempDir()), secret)
	}
}
