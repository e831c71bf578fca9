package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Namespace is an anonymous network namespace. It ends with the harness process.
type Namespace struct{ file *os.File }

// routerNamespace is the namespace that the harness created for itself. It has no link to the machine's network.
var routerNamespace Namespace

func createNamespace() Namespace {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	mustSucceed(unix.Unshare(unix.CLONE_NEWNET))
	namespace := Namespace{mustGet(os.Open("/proc/thread-self/ns/net"))}
	mustSucceed(unix.Setns(int(routerNamespace.file.Fd()), unix.CLONE_NEWNET))
	return namespace
}

// runFunction calls function on a thread that is in the namespace.
func (n Namespace) runFunction(function func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	mustSucceed(unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET))
	function()
	mustSucceed(unix.Setns(int(routerNamespace.file.Fd()), unix.CLONE_NEWNET))
}

func (n Namespace) runScript(format string, arguments ...any) (output string) {
	script := fmt.Sprintf(format, arguments...)
	n.runFunction(func() {
		bytes, err := exec.Command("sh", "-ec", script).CombinedOutput()
		if output = string(bytes); err != nil {
			mustSucceed(fmt.Errorf("script %q: %w: %s", script, err, output))
		}
	})
	return output
}

func (n Namespace) getPath() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

func (n Namespace) dialTCP(ctx context.Context, address string) (connection net.Conn, err error) {
	n.runFunction(func() { connection, err = new(net.Dialer).DialContext(ctx, "tcp4", address) })
	return connection, err
}

// Host is one simulated machine. Its public addresses are in 10.203.ID.0/24.
type Host struct {
	Namespace
	ID      int
	Name    string
	gateway *Namespace // set for a host behind NAT

	mutex       sync.Mutex
	changeCount int
}

const homeSuffix = 2

func (h *Host) getSubnet() string { return fmt.Sprintf("10.203.%d.0/24", h.ID) }

func (h *Host) getHomeAddress() string {
	return fmt.Sprintf("10.203.%d.%d:%d", h.ID, homeSuffix, peerPort)
}

// changeAddress replaces the public address. Behind NAT the host sees the change only if isVisible.
func (h *Host) changeAddress(isVisible, isReturningHome bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.changeCount++
	suffix := homeSuffix + 1 + h.changeCount%240
	if isReturningHome {
		suffix = homeSuffix
	}
	outer := h.Namespace
	if h.gateway != nil {
		outer = *h.gateway
	}
	const script = "printf 'addr flush dev eth0\naddr add %[1]s.%[2]d/24 dev eth0\nroute replace default via %[1]s.1\n" +
		"' | ip -4 -batch -"
	outer.runScript(script, fmt.Sprintf("10.203.%d", h.ID), suffix)
	if h.gateway != nil && isVisible {
		h.runScript(script, fmt.Sprintf("10.204.%d", h.ID), suffix)
	}
}

// listPortPairs returns the local and the remote port of each established peer connection.
func (h *Host) listPortPairs() (pairs [][2]string) {
	for line := range strings.Lines(h.runScript("ss -4Htn state established")) {
		if fields := strings.Fields(line); len(fields) >= 4 && !strings.HasPrefix(fields[2], "127.") {
			_, local, _ := net.SplitHostPort(fields[2])
			_, remote, _ := net.SplitHostPort(fields[3])
			pairs = append(pairs, [2]string{local, remote})
		}
	}
	return pairs
}

// Network routes between the hosts, and holds the packet filter and the delay line.
type Network struct {
	mutex      sync.Mutex
	hosts      []*Host
	rules      map[int]string
	nextRuleID int
	hasWAN     bool
	delays     [256]atomic.Int64 // extra one-way delay of what each host sends
	jitters    [256]atomic.Int64 // upper bound of a uniform random addition to it
	// pairDelays holds the extra delay from one host to another. It needs hasWAN.
	pairDelays [256][256]atomic.Int64
}

const linkMTU = 9000

func newNetwork(hasWAN bool) *Network {
	network := &Network{rules: map[int]string{}, hasWAN: hasWAN}
	routerNamespace.runScript(`ip link set lo up
		echo 1 > /proc/sys/net/ipv4/ip_forward
		echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter; echo 0 > /proc/sys/net/ipv4/conf/default/rp_filter
		nft 'add table ip faults; add chain ip faults filter { type filter hook forward priority 0; }'
		nft 'add chain ip faults output { type filter hook output priority 0; }'
		nft 'add rule ip faults output ip protocol icmp drop'`)
	const queueCount = 16 // the kernel keeps each connection on one queue
	for range queueCount {
		descriptor := mustGet(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0))
		request := mustGet(unix.NewIfreq("delay0"))
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
		mustSucceed(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
		mustSucceed(unix.SetNonblock(descriptor, true))
		go network.runDelayLine(os.NewFile(uintptr(descriptor), "delay0"))
	}
	routerNamespace.runScript(
		"ip link set delay0 mtu %d txqueuelen 20000 up; ip route add 10.203.0.0/16 dev delay0 table 100", linkMTU)
	return network
}

// siteDelays holds one-way delays between three sites, for round trips of 20, 30 and 45 ms. A host's site is ID mod 3.
var siteDelays = [3][3]time.Duration{{0, 10e6, 15e6}, {10e6, 0, 22e6}, {15e6, 22e6, 0}}

// runDelayLine replaces netem, which this kernel lacks. It keeps the packet order of each connection.
func (n *Network) runDelayLine(device *os.File) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	queues := map[[2]byte]chan packet{}
	buffer := make([]byte, 65536)
	for {
		size, err := device.Read(buffer)
		if err != nil {
			return
		}
		if size < 20 || buffer[0]>>4 != 4 {
			continue
		}
		pair := [2]byte{buffer[14], buffer[18]}
		if queues[pair] == nil {
			queue := make(chan packet, 2048)
			queues[pair] = queue
			go func() {
				for next := range queue {
					time.Sleep(time.Until(next.dueTime))
					_, _ = device.Write(next.data) // a failed write is a lost packet
				}
			}()
		}
		delay := time.Duration(n.delays[pair[0]].Load())
		if jitter := time.Duration(n.jitters[pair[0]].Load()); jitter > 0 {
			delay += rand.N(jitter)
		}
		if n.hasWAN {
			delay += siteDelays[pair[0]%3][pair[1]%3] + time.Duration(n.pairDelays[pair[0]][pair[1]].Load())
		}
		select {
		case queues[pair] <- packet{slices.Clone(buffer[:size]), time.Now().Add(delay)}:
		default:
		}
	}
}

func (n *Network) setDelay(host *Host, delay, jitter time.Duration) {
	n.jitters[host.ID].Store(int64(jitter))
	previous := n.delays[host.ID].Swap(int64(delay))
	if !n.hasWAN && previous == 0 && delay > 0 {
		routerNamespace.runScript("ip rule add iif h%d lookup 100", host.ID)
	} else if !n.hasWAN && previous > 0 && delay == 0 {
		routerNamespace.runScript("ip rule del iif h%d lookup 100", host.ID)
	}
}

func (n *Network) addHost(name string, isBehindNAT bool) *Host {
	n.mutex.Lock()
	host := &Host{Namespace: createNamespace(), ID: len(n.hosts) + 1, Name: name}
	n.hosts = append(n.hosts, host)
	n.mutex.Unlock()
	connect := func(parent, child Namespace, device, prefix string) {
		parent.runScript(
			"ip link add %[1]s mtu %[4]d type veth peer name eth0 mtu %[4]d netns %[2]s; ip addr add %[3]s.1/24 dev %[1]s; "+
				"ip link set %[1]s up",
			device, child.getPath(), prefix, linkMTU)
		child.runScript(`echo 1 > /proc/sys/net/ipv6/conf/eth0/disable_ipv6; ip link set lo up
			ip addr add %[1]s.%[2]d/24 dev eth0; ip link set eth0 up; ip route add default via %[1]s.1`, prefix, homeSuffix)
	}
	device, prefix := fmt.Sprint("h", host.ID), fmt.Sprint("10.203.", host.ID)
	if isBehindNAT {
		host.gateway = new(createNamespace())
		connect(routerNamespace, *host.gateway, device, prefix)
		connect(*host.gateway, host.Namespace, "lan0", fmt.Sprint("10.204.", host.ID))
		host.gateway.runScript(`echo 1 > /proc/sys/net/ipv4/ip_forward
			nft 'add table ip nat; add chain ip nat post { type nat hook postrouting priority 100; }'
			nft 'add rule ip nat post oifname eth0 masquerade'
			nft 'add chain ip nat input { type filter hook input priority 0; policy drop; }'`)
	} else {
		connect(routerNamespace, host.Namespace, device, prefix)
	}
	if n.hasWAN {
		routerNamespace.runScript("ip rule add iif %s lookup 100", device)
	}
	return host
}

// addRules atomically installs nftables rules in the router, and returns the function that removes them.
func (n *Network) addRules(rules ...string) (remove func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	id := n.nextRuleID
	n.nextRuleID++
	for _, rule := range rules {
		n.rules[id] += "add rule ip faults filter " + rule + "\n"
	}
	n.writeRules()
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.rules, id)
		n.writeRules()
	}
}

func (n *Network) writeRules() {
	text := "flush chain ip faults filter\n"
	for _, rules := range n.rules {
		text += rules
	}
	routerNamespace.runScript("nft -f - <<'END'\n%sEND", text)
}

// isolateHosts drops all packets between hosts and every other host, present or future.
func (n *Network) isolateHosts(hosts ...*Host) (remove func()) {
	set := formatSubnets(hosts)
	return n.addRules("ip saddr "+set+" ip daddr != "+set+" drop", "ip daddr "+set+" ip saddr != "+set+" drop")
}

func formatSubnets(hosts []*Host) string {
	var subnets []string
	for _, host := range hosts {
		subnets = append(subnets, host.getSubnet())
	}
	return "{ " + strings.Join(subnets, ", ") + " }"
}
