//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/delvane/peerlog/experiments/packetnet"
	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
)

const relayRTT = 10 * time.Millisecond

// The leaf is last, so that the others are listening when it dials.
var roles = []membership.Role{membership.RoleRelay, membership.RoleFollower, membership.RoleLeaf}

// testbed is a leaf behind NAT and a slow link, its upstream and a relay, each in its own process.
type testbed struct {
	network          *packetnet.Network
	downlink, uplink *packetnet.Link
	spec             processSpec
	hosts            map[membership.Role]*packetnet.Host
	processes        map[membership.Role]*exec.Cmd
	leafOutput       *bufio.Reader
}

func newTestbed(o *options) *testbed {
	network := packetnet.New(1500)
	access := packetnet.LinkConfig{Delay: o.rtt / 2, LossPercent: o.LossPercent, MegabitsPerSecond: o.MegabitsPerSecond, MaxQueueDelay: 250 * time.Millisecond}
	return &testbed{
		network: network, downlink: network.AddLink(access), uplink: network.AddLink(access),
		hosts: map[membership.Role]*packetnet.Host{}, processes: map[membership.Role]*exec.Cmd{},
		spec: processSpec{
			Carrier: o.Carrier, ClusterID: identity.NewClusterID(), Members: map[membership.Role]memberSpec{},
			FirstTime: time.Now().Add(-o.backlog), EndTime: time.Now().Add(warmUpDuration + o.duration),
		},
	}
}

// start keeps the key files in directory.
func (b *testbed) start(directory string, isUpstreamBehindNAT bool) (err error) {
	for _, role := range roles {
		isBehindNAT := role == membership.RoleLeaf || role == membership.RoleFollower && isUpstreamBehindNAT
		if b.hosts[role], err = b.network.AddHost(isBehindNAT); err != nil {
			return err
		}
		key := identity.GeneratePrivateKey()
		if err := key.Save(filepath.Join(directory, role.String())); err != nil {
			return err
		}
		member := memberSpec{Key: key.Public()}
		if !isBehindNAT {
			member.Address = b.hosts[role].GetAddress(peerPort)
		}
		b.spec.Members[role] = member
	}
	relay, upstream, leaf := b.hosts[membership.RoleRelay], b.hosts[membership.RoleFollower], b.hosts[membership.RoleLeaf]
	for server, other := range map[*packetnet.Host]*packetnet.Host{relay: upstream, upstream: relay} {
		b.network.Connect(server, leaf, b.downlink)
		b.network.Connect(leaf, server, b.uplink)
		b.network.Connect(server, other, b.network.AddLink(packetnet.LinkConfig{Delay: relayRTT / 2}))
	}
	for _, role := range roles {
		if err := b.startProcess(role, filepath.Join(directory, role.String())); err != nil {
			return err
		}
	}
	return nil
}

func (b *testbed) startProcess(role membership.Role, keyFile string) error {
	spec := b.spec
	spec.Role, spec.KeyFile = role, keyFile
	encoded, err := json.Marshal(spec)
	if err != nil {
		return err
	}
	command := exec.Command("/proc/self/exe")
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=2", specVariable+"="+string(encoded)), os.Stderr
	if role == membership.RoleLeaf {
		output, err := command.StdoutPipe()
		if err != nil {
			return err
		}
		b.leafOutput = bufio.NewReader(output)
	}
	if err := b.hosts[role].StartCommand(command); err != nil {
		return err
	}
	b.processes[role] = command
	return nil
}

// readArrival waits for the leaf's next message. It reports false once the leaf has exited.
func (b *testbed) readArrival() (time.Time, bool) {
	var nanoseconds int64
	_, err := fmt.Fscanln(b.leafOutput, &nanoseconds)
	return time.Unix(0, nanoseconds), err == nil
}

func (b *testbed) stop() {
	for _, command := range b.processes {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	b.network.Close()
}
