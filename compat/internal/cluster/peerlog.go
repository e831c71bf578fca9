package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
)

// Node is one entry of cluster.json.
type Node struct {
	Name          string `json:"name"`
	Role          string `json:"role"`
	Key           string `json:"key"`
	PID           int    `json:"pid"`
	Config        string `json:"config"`
	DataDirectory string `json:"data_dir"`
	EtcdAddress   string `json:"etcd_address"`
	HTTPAddress   string `json:"http_address"`
}

// PeerlogOptions sizes a cluster.
type PeerlogOptions struct {
	Executable, Directory     string
	Voters, Followers, Leaves int
	Environment               []string
}

// Peerlog is a cluster run by `peerlog dev`.
type Peerlog struct {
	ClientConfig string `json:"client_config"`
	Nodes        []Node `json:"nodes"`

	options   PeerlogOptions
	dev       *process
	restarted map[string]*process // by node name; `peerlog dev` restarts nothing
}

// StartPeerlog starts the cluster in options.Directory, or resumes the one that is there.
func StartPeerlog(options PeerlogOptions) (*Peerlog, error) {
	directory := filepath.Join(options.Directory, "cluster")
	manifestPath := filepath.Join(directory, "cluster.json")
	if err := os.Remove(manifestPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	dev, err := startProcess(filepath.Join(options.Directory, "dev.log"), options.Environment, options.Executable, "dev", "--dir", directory, "--relays", "0",
		"--voters", strconv.Itoa(options.Voters), "--followers", strconv.Itoa(options.Followers), "--leaves", strconv.Itoa(options.Leaves))
	if err != nil {
		return nil, err
	}
	c := &Peerlog{options: options, dev: dev, restarted: make(map[string]*process)}
	err = dev.waitUntil(func(context.Context) error {
		content, err := os.ReadFile(manifestPath)
		if err != nil {
			return err
		}
		return json.Unmarshal(content, c)
	})
	if err != nil {
		dev.stop()
		return nil, err
	}
	return c, nil
}

// Stop stops every node. It may be called again.
func (c *Peerlog) Stop() {
	for _, restarted := range c.restarted {
		restarted.stop()
	}
	c.dev.stop()
}

// FilterByRole returns the nodes that have role.
func (c *Peerlog) FilterByRole(role string) (nodes []Node) {
	for _, node := range c.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GetEndpoints returns the etcd addresses of the voters.
func (c *Peerlog) GetEndpoints() (endpoints []string) {
	for _, node := range c.FilterByRole("voter") {
		endpoints = append(endpoints, node.EtcdAddress)
	}
	return endpoints
}

// WaitForLeader returns the leader and the other voters.
func (c *Peerlog) WaitForLeader() (leader Node, others []Node, err error) {
	err = c.dev.waitUntil(func(ctx context.Context) error {
		voters := c.FilterByRole("voter")
		for index, voter := range voters {
			var status struct {
				IsLeader bool `json:"is_leader"`
			}
			if getHTTP(ctx, voter, "/status", &status) == nil && status.IsLeader {
				leader, others = voter, slices.Delete(voters, index, index+1)
				return nil
			}
		}
		return errors.New("no voter is the leader")
	})
	return leader, others, err
}

// Signal sends a signal to a node's process.
func (c *Peerlog) Signal(node Node, signal os.Signal) error {
	if restarted := c.restarted[node.Name]; restarted != nil {
		return restarted.command.Process.Signal(signal)
	}
	target, err := os.FindProcess(node.PID)
	if err != nil {
		return err
	}
	return target.Signal(signal)
}

// Restart starts a node that was stopped or killed, and waits until it is ready.
func (c *Peerlog) Restart(node Node) error {
	err := c.dev.waitUntil(func(context.Context) error {
		if err := c.Signal(node, syscall.Signal(0)); err == nil {
			return fmt.Errorf("node %s is still running", node.Name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	restarted, err := startProcess(filepath.Join(c.options.Directory, node.Name+".log"), c.options.Environment, c.options.Executable, "node", "--config", node.Config)
	if err != nil {
		return err
	}
	c.restarted[node.Name] = restarted
	return restarted.waitUntil(func(ctx context.Context) error { return getHTTP(ctx, node, "/readyz", nil) })
}

func getHTTP(ctx context.Context, node Node, path string, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTPAddress+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s of node %s returned %s", path, node.Name, response.Status)
	}
	if result == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(result)
}
