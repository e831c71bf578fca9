package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/delvane/peerlog/internal/testkit/simnet"
)

const (
	listenPort = ":7000"
	etcdPort   = ":2379"
	// observerSite is close to every other site, and no fault cuts it off.
	observerSite   = "observer"
	localRoundTrip = time.Millisecond
)

var siteRoundTrips = map[string]time.Duration{"AB": 20 * time.Millisecond, "AC": 30 * time.Millisecond, "BC": 45 * time.Millisecond}

// network lets faults overlap: a link has the sum of the conditions that are in force on it.
type network struct {
	simulated *simnet.Network

	mutex  sync.Mutex // guards the fields below and host.address
	random *rand.Rand
	hosts  []*host
	links  map[[2]*host]conditions
}

type conditions struct {
	blockCount, throttleCount int
	delay                     time.Duration
}

type host struct {
	name, site string
	simulated  *simnet.Host
	address    string // its current name in simnet
}

func (h *host) String() string { return h.name }

func newNetwork(random *rand.Rand) *network {
	return &network{simulated: simnet.New(), random: random, links: map[[2]*host]conditions{}}
}

func (n *network) addHost(name, site string) *host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	added := &host{name: name, site: site, simulated: n.simulated.Host(name), address: name}
	for _, other := range n.hosts {
		roundTrip := max(siteRoundTrips[min(site, other.site)+max(site, other.site)], localRoundTrip)
		for _, ends := range [][2]*host{{added, other}, {other, added}} {
			n.changeLinkLocked(ends, conditions{delay: roundTrip/2 + drawDuration(n.random, roundTrip/10)}, 1)
		}
	}
	n.hosts = append(n.hosts, added)
	return added
}

// listHosts returns the hosts that faults may affect.
func (n *network) listHosts() []*host {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(n.hosts), func(h *host) bool { return h.site == observerSite })
}

func (n *network) changeLinkLocked(ends [2]*host, change conditions, sign int) {
	const throttledBytesPerSecond = 10e6 / 8
	link, from, to := n.links[ends], ends[0].address, ends[1].address
	link.blockCount += sign * change.blockCount
	link.throttleCount += sign * change.throttleCount
	link.delay += time.Duration(sign) * change.delay
	n.links[ends] = link
	if change.blockCount != 0 {
		n.simulated.SetBlocked(from, to, link.blockCount > 0)
	}
	if change.throttleCount != 0 {
		n.simulated.SetBandwidth(from, to, min(link.throttleCount, 1)*throttledBytesPerSecond)
	}
	if change.delay != 0 {
		n.simulated.SetDelay(from, to, link.delay)
	}
}

// impose adds change to what senders send to receivers. heal may be called more than once.
func (n *network) impose(senders, receivers []*host, change conditions) (heal func()) {
	apply := func(sign int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for _, from := range senders {
			for _, to := range exclude(receivers, from) {
				n.changeLinkLocked([2]*host{from, to}, change, sign)
			}
		}
	}
	apply(1)
	return sync.OnceFunc(func() { apply(-1) })
}

func (n *network) block(senders, receivers []*host) (heal func()) {
	return n.impose(senders, receivers, conditions{blockCount: 1})
}

func (n *network) partition(left, right []*host) (heal func()) {
	healForward, healBackward := n.block(left, right), n.block(right, left)
	return func() {
		healForward()
		healBackward()
	}
}

func (n *network) isolate(group ...*host) (heal func()) {
	return n.partition(group, exclude(n.listHosts(), group...))
}

// applyToHost calls a method of simnet with the current name of h.
func (n *network) applyToHost(h *host, method func(*simnet.Network, string)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	method(n.simulated, h.address)
}

func (n *network) getAddress(h *host) string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return h.address
}

// roam silently moves h to a new address.
func (n *network) roam(h *host) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous := h.address
	h.address = fmt.Sprintf("%s-at-%d", h.name, n.random.Uint32())
	n.simulated.Roam(previous, h.address)
}

func getHosts(machines ...*machine) (hosts []*host) {
	for _, m := range machines {
		hosts = append(hosts, m.host)
	}
	return hosts
}
