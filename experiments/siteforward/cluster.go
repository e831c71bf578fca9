//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/experiments/packetnet"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
)

const (
	peerPort      = 7000
	httpPort      = 7001
	voterCount    = 7
	maxQueueDelay = 50 * time.Millisecond
	readyTimeout  = time.Minute
)

type member struct {
	membership.Member
	host       *packetnet.Host
	configPath string
	process    *exec.Cmd // nil for a client
}

// cluster has the reference voters and delays, and one client.
type cluster struct {
	options       *options
	directory     string
	network       *packetnet.Network
	members       []*member // the voters, the relays and the client
	wideAreaLinks []*packetnet.Link
}

func (c *cluster) getClient() *member { return c.members[len(c.members)-1] }

func (c *cluster) start() error {
	var specs []node.MemberSpec
	roles := slices.Concat(slices.Repeat([]membership.Role{membership.RoleVoter}, voterCount),
		slices.Repeat([]membership.Role{membership.RoleRelay}, int(c.options.RelayCount)), []membership.Role{membership.RoleClient})
	for index, role := range roles {
		host, err := c.network.AddHost(false)
		if err != nil {
			return err
		}
		m := membership.Member{Name: fmt.Sprintf("%s-%d", role, index+1), Role: role, Site: devcluster.Sites[index%len(devcluster.Sites)]}
		if role == membership.RoleClient {
			m.Site, m.Read, m.Write, m.Admin = c.options.ClientSite, membership.AllPrefixes, membership.AllPrefixes, true
		} else {
			m.Addresses = []string{host.GetAddress(peerPort).String()}
		}
		c.members = append(c.members, &member{Member: m, host: host, configPath: node.GetConfigPath(c.directory, &m)})
		specs = append(specs, node.MemberSpec{Member: m, Config: node.Config{
			MarkerFile: "marker", ListenAddress: host.GetAddress(peerPort).String(), HTTPAddress: host.GetAddress(httpPort).String(),
			ForwardAppends: c.options.ForwardAppends && role == membership.RoleVoter,
		}})
	}
	c.connectSites()
	if _, _, err := node.WriteCluster(c.directory, specs); err != nil {
		return err
	}
	if err := c.setLossRemedy(); err != nil {
		return err
	}
	nodes := c.members[:len(c.members)-1]
	for _, m := range nodes {
		if err := c.startNode(m); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(readyTimeout)
	for _, m := range nodes {
		for _, err := c.fetchPath(m, "/readyz"); err != nil; _, err = c.fetchPath(m, "/readyz") {
			if time.Now().After(deadline) {
				return err
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

func (c *cluster) setLossRemedy() error {
	config, err := client.LoadConfig(c.getClient().configPath)
	if err != nil {
		return err
	}
	config.LossRemedy = client.LossRemedy(c.options.LossRemedy)
	return config.Save(c.getClient().configPath)
}

// addWideAreaLinks returns one link for each ordered pair of sites.
func (c *cluster) addWideAreaLinks(lossPercent float64) map[[2]string]*packetnet.Link {
	links := map[[2]string]*packetnet.Link{}
	for index, pair := range [][2]string{{"A", "B"}, {"B", "A"}, {"A", "C"}, {"C", "A"}, {"B", "C"}, {"C", "B"}} {
		links[pair] = c.network.AddLink(packetnet.LinkConfig{
			Delay: devcluster.ReferenceSiteRTT[index/2] / 2, LossPercent: lossPercent,
			MegabitsPerSecond: c.options.MegabitsPerSecond, MaxQueueDelay: maxQueueDelay,
		})
		c.wideAreaLinks = append(c.wideAreaLinks, links[pair])
	}
	return links
}

// connectSites lets the hosts of two sites share their links.
func (c *cluster) connectSites() {
	clientLinks := c.addWideAreaLinks(c.options.LossPercent)
	nodeLinks := clientLinks
	if c.options.IsClientLossOnly {
		nodeLinks = c.addWideAreaLinks(0)
	}
	if c.options.IsClientLossless {
		clientLinks = c.addWideAreaLinks(0)
	}
	for _, source := range c.members {
		for _, destination := range c.members {
			links := nodeLinks
			if source == c.getClient() || destination == c.getClient() {
				links = clientLinks
			}
			link := links[[2]string{source.Site, destination.Site}]
			if link == nil && source != destination {
				link = c.network.AddLink(packetnet.LinkConfig{})
			}
			c.network.Connect(source.host, destination.host, link)
		}
	}
}

func (c *cluster) startNode(m *member) error {
	logFile, err := os.Create(filepath.Join(c.directory, m.Name, "node.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(c.options.executable, "node", "--config", m.configPath)
	command.Stderr = logFile
	if err := m.host.StartCommand(command); err != nil {
		return err
	}
	m.process = command
	return nil
}

func (c *cluster) stop() {
	for _, m := range c.members {
		if m.process != nil {
			_ = m.process.Process.Kill()
			_ = m.process.Wait()
		}
	}
	c.network.Close()
}

// runClient runs a peerlog command on the client's host and returns its standard output.
func (c *cluster) runClient(arguments ...string) ([]byte, error) {
	var output bytes.Buffer
	command := exec.Command(c.options.executable, append(arguments, "--config", c.getClient().configPath)...)
	command.Stdout, command.Stderr = &output, os.Stderr
	err := c.getClient().host.StartCommand(command)
	if err == nil {
		err = command.Wait()
	}
	return output.Bytes(), err
}

func (c *cluster) fetchPath(m *member, path string) (string, error) {
	dialHost := func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		err = c.getClient().host.RunInNamespace(func() (err error) {
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
			return err
		})
		return conn, err
	}
	httpTransport := &http.Transport{DialContext: dialHost, DisableKeepAlives: true}
	httpClient := http.Client{Timeout: 10 * time.Second, Transport: httpTransport}
	response, err := httpClient.Get(fmt.Sprint("http://", m.host.GetAddress(httpPort), path))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s returned %s: %s", m.Name, path, response.Status, body)
	}
	return string(body), err
}

// sampleMetrics returns the sum over members of each metric that has no labels, and the network's counters.
func (c *cluster) sampleMetrics(members ...*member) (map[string]float64, error) {
	sums := map[string]float64{}
	for _, link := range c.wideAreaLinks {
		sums["wide_area_bytes"] += float64(link.GetSentBytes())
	}
	for _, m := range members {
		text, err := c.fetchPath(m, "/metrics")
		if err != nil {
			return nil, err
		}
		sums["sent_bytes"] += float64(m.host.GetSentBytes())
		for line := range strings.SplitSeq(text, "\n") {
			name, valueText, _ := strings.Cut(line, " ")
			if value, err := strconv.ParseFloat(valueText, 64); err == nil {
				sums[name] += value
			}
		}
	}
	return sums, nil
}

// findForwarder returns the voter of site that has sent the most.
func (c *cluster) findForwarder(site string) *member {
	voters := slices.DeleteFunc(slices.Clone(c.members[:voterCount]), func(m *member) bool { return m.Site != site })
	return slices.MaxFunc(voters, func(a, b *member) int { return cmp.Compare(a.host.GetSentBytes(), b.host.GetSentBytes()) })
}
