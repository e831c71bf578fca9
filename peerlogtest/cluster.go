// Package peerlogtest runs a peerlog cluster inside the process of a test. The nodes are the real ones, with their
// data in a temporary directory and their listeners on loopback.
package peerlogtest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
)

const (
	adminName    = "admin"
	startTimeout = time.Minute
)

// Options describe a cluster. The zero value is one voter.
type Options struct {
	// Voters is the number of voters, which have the names voter-1, voter-2 and so on.
	Voters int
	// Leaves maps the name of each leaf to the prefixes that it holds.
	Leaves map[string][]string
}

// Cluster is a running cluster. Call its methods from the goroutine of the test, because an error ends the test.
type Cluster struct {
	// Config is the configuration of an admin with every grant. A test may change it before [Cluster.NewClient].
	Config client.Config
	// EtcdEndpoints has the host:port of each voter's etcd API.
	EtcdEndpoints []string

	t       testing.TB
	network *loopbackNetwork
	configs map[string]node.Config
	// stopFunctions has an entry for each running node.
	stopFunctions map[string]func() error
}

// Start returns a cluster whose nodes all serve reads. It stops when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	directory := t.TempDir()
	c := &Cluster{
		t: t, network: &loopbackNetwork{}, configs: map[string]node.Config{}, stopFunctions: map[string]func() error{},
	}
	t.Cleanup(c.stopNodes)
	specs := c.listMembers(options)
	_, _, err := node.WriteCluster(directory, specs)
	c.requireNoError(err)
	for _, spec := range specs {
		path := node.GetConfigPath(directory, &spec.Member)
		if spec.Member.Role == membership.RoleClient {
			c.Config, err = client.LoadConfig(path)
			c.requireNoError(err)
			continue
		}
		config, err := node.LoadConfig(path)
		c.requireNoError(err)
		config.MarkerFile = filepath.Join(filepath.Dir(path), "marker")
		c.configs[spec.Member.Name] = config
		c.StartNode(spec.Member.Name)
	}
	for name := range c.configs {
		c.waitUntilReady(name)
	}
	return c
}

func (c *Cluster) listMembers(options Options) []node.MemberSpec {
	c.t.Helper()
	everyKey := membership.Prefixes{""}
	admin := membership.Member{Name: adminName, Role: membership.RoleClient, Admin: true, Read: everyKey, Write: everyKey}
	specs := []node.MemberSpec{{Member: admin}}
	for index := range cmp.Or(options.Voters, 1) {
		spec := c.describeNode(membership.Member{Name: fmt.Sprint("voter-", index+1), Role: membership.RoleVoter})
		spec.Config.EtcdAddress = c.reserveAddress()
		c.EtcdEndpoints = append(c.EtcdEndpoints, spec.Config.EtcdAddress)
		specs = append(specs, spec)
	}
	for _, name := range slices.Sorted(maps.Keys(options.Leaves)) {
		leaf := membership.Member{Name: name, Role: membership.RoleLeaf, Read: options.Leaves[name]}
		specs = append(specs, c.describeNode(leaf))
	}
	return specs
}

func (c *Cluster) describeNode(member membership.Member) node.MemberSpec {
	member.Addresses = []string{c.reserveAddress()}
	return node.NewMemberSpec(member)
}

func (c *Cluster) reserveAddress() string {
	address, err := c.network.reserveAddress("127.0.0.1:0")
	c.requireNoError(err)
	return address
}

func (c *Cluster) waitUntilReady(name string) {
	c.t.Helper()
	config := c.Config
	config.Node, config.NodeOnly, config.RetryTimeout.Duration = name, true, startTimeout
	reader, err := client.New(config)
	c.requireNoError(err)
	defer reader.Close()
	_, err = reader.GetLogIndex(c.t.Context())
	c.requireNoError(err)
}

// NewClient returns a client with [Cluster.Config], which is closed when the test ends.
func (c *Cluster) NewClient() *client.Client {
	c.t.Helper()
	opened, err := client.New(c.Config)
	c.requireNoError(err)
	c.t.Cleanup(func() { opened.Close() })
	return opened
}

// StartNode starts a stopped node with its data, and returns at once.
func (c *Cluster) StartNode(name string) {
	c.t.Helper()
	config, exists := c.configs[name]
	if !exists || c.stopFunctions[name] != nil {
		c.t.Fatalf("peerlogtest: the cluster has no stopped node with the name %q", name)
	}
	handler := slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})
	options := node.Options{Network: c.network, Logger: slog.New(handler).With("node", name)}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx, config, options) }()
	c.stopFunctions[name] = func() error {
		cancel()
		return <-result
	}
}

// StopNode shuts a node down, and returns once it has stopped.
func (c *Cluster) StopNode(name string) {
	c.t.Helper()
	stop := c.stopFunctions[name]
	if stop == nil {
		c.t.Fatalf("peerlogtest: the cluster has no running node with the name %q", name)
	}
	delete(c.stopFunctions, name)
	if err := stop(); err != nil {
		c.t.Errorf("peerlogtest: node %s: %v", name, err)
	}
	for _, address := range []string{c.configs[name].ListenAddress, c.configs[name].EtcdAddress} {
		if address != "" {
			_, _ = c.network.reserveAddress(address) // if another program has it already, the next start fails
		}
	}
}

func (c *Cluster) stopNodes() {
	for name := range c.stopFunctions {
		c.StopNode(name)
	}
	c.network.close()
}

func (c *Cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatalf("peerlogtest: %v", err)
	}
}
