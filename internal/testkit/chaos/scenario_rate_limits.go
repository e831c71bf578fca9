package chaos

import (
	"fmt"
	"slices"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

const (
	// siteWriteRate is the writes per second from each site, at every size: the links must fill before the CPUs.
	siteWriteRate = 100
	// copyBitsPerSecond is what the leader sends to one voter while all three sites write.
	copyBitsPerSecond = 3 * siteWriteRate * overloadValueBytes * 8
	// maxRateLimitDelay is how far a rate limit may raise a site's write p99 above the control's.
	maxRateLimitDelay = 50 * time.Millisecond
	rateLimitQueue    = 200 * time.Millisecond
)

func init() {
	register(Scenario{
		Name: "rate-limits",
		Description: "limit the leader's uplink to less than six copies, then other voters' links, " +
			"then let a site return on limited uplinks; the write p99 stays near the control's",
		Duration: 8 * time.Second,
		Run:      runRateLimits,
	})
}

// siteWriters is an open-loop client in each site.
type siteWriters struct {
	*Run
	clients    map[string]*client.Client
	controlP99 map[string]time.Duration
}

func runRateLimits(r *Run) {
	r.StartCluster(ClusterOptions{})
	voters := r.GetVoters()
	leader := voters[slices.IndexFunc(voters, func(n *Node) bool { return n.Site == devcluster.Sites[0] })]
	r.moveLeader(leader)
	w := r.newSiteWriters()
	w.runControl(3 * time.Second)

	removeLimit := r.limitUplinks(6*copyBitsPerSecond*9/10, leader)
	w.runPhase("the leader's uplink 10% short of six copies", 5*time.Second)
	removeLimit()

	// After the last phase each of the two may be its site's forwarder, or the voter behind it.
	limited := []*Node{r.drawVoterIn(devcluster.Sites[0], leader), r.drawVoterIn(devcluster.Sites[1], leader)}
	removeLimit = r.limitUplinks(copyBitsPerSecond/2, limited...)
	w.runPhase("the uplinks of two other voters at half of a copy", 5*time.Second)
	removeLimit()

	removeLimit = r.limitUplinks(2*6*copyBitsPerSecond, voters...)
	defer removeLimit()
	// The site's client stays connected, so that its writes measure the catch-up and not its own redial.
	nodes := r.GetNodes(membership.RoleVoter, membership.RoleRelay)
	nodes = slices.DeleteFunc(nodes, func(n *Node) bool { return n.Site != devcluster.Sites[2] })
	heal := r.Isolate(SelectNodes(nodes...))
	r.RunPhase(Phase{Name: "cut off the nodes of a site"}, func() { w.offerInEachSite(r.options.Duration) })
	heal()
	w.runPhase("a returning site on limited uplinks", 5*time.Second)
	r.WaitForCatchUp(voters...)
}

// limitUplinks gives each of nodes a link of its own for all that it sends.
func (r *Run) limitUplinks(bitsPerSecond int64, nodes ...*Node) (heal func()) {
	var rules []netproxy.Rule
	for _, n := range nodes {
		link := netproxy.NewLink(bitsPerSecond, rateLimitQueue)
		rules = append(rules, netproxy.Rule{From: SelectNodes(n), To: netproxy.AnyHost, Link: link})
	}
	return r.AddRules(rules...)
}

func (r *Run) drawVoterIn(site string, excluded *Node) *Node {
	voters := Shuffle(r, Exclude(r.GetVoters(), excluded))
	return voters[slices.IndexFunc(voters, func(n *Node) bool { return n.Site == site })]
}

func (r *Run) newSiteWriters() *siteWriters {
	w := &siteWriters{Run: r, clients: map[string]*client.Client{}, controlP99: map[string]time.Duration{}}
	for _, site := range devcluster.Sites {
		w.clients[site], _ = r.NewClient("load-"+site, site)
		_, err := w.clients[site].Put(r.Context, "probe", nil)
		r.Must(err)
	}
	return w
}

// offerInEachSite returns the finished writes in the order of devcluster.Sites. A refusal is a violation.
func (w *siteWriters) offerInEachSite(duration time.Duration) []*offeredWrites {
	sites := devcluster.Sites[:]
	offered, sources := make([]*offeredWrites, len(sites)), newSources(w.Run, len(sites))
	ForEach(w.Run, sites, func(site string) {
		index := slices.Index(sites, site)
		offered[index] = w.offerWrites([]*client.Client{w.clients[site]}, sources[index], siteWriteRate, duration)
		offered[index].pending.Wait()
		if refusedCount := len(offered[index].refused); refusedCount > 0 {
			w.Failf("rate limit", "%d writes from site %s were refused", refusedCount, site)
		}
	})
	return offered
}

func (w *siteWriters) runControl(duration time.Duration) {
	w.RunPhase(Phase{Name: "control without a fault"}, func() {
		for index, offered := range w.offerInEachSite(duration) {
			site := devcluster.Sites[index]
			w.controlP99[site] = getP99(offered.served)
			w.addSamples(Limit{Name: "write from " + site + " in the control"}, offered.served)
		}
	})
}

func (w *siteWriters) runPhase(name string, duration time.Duration) {
	w.RunPhase(Phase{Name: name}, func() {
		for index, offered := range w.offerInEachSite(duration) {
			site := devcluster.Sites[index]
			limit := Limit{Name: fmt.Sprintf("write from %s with %s", site, name), P99: w.controlP99[site] + maxRateLimitDelay}
			w.addSamples(limit, offered.served)
		}
	})
}

// limitRates leaves between a tenth and twice the rate of one copy of the load, in one direction.
func (j *injector) limitRates() (heal func()) {
	copyRate := int64(j.Size.WriteRate) * valueBytes * 8
	bitsPerSecond, nodes := copyRate/10+j.Random.Int64N(copyRate*19/10), j.drawFrom(j.GetVoters(), 3)
	if j.Random.IntN(2) == 0 {
		return j.limitUplinks(bitsPerSecond, nodes...)
	}
	link := netproxy.NewLink(bitsPerSecond, rateLimitQueue)
	return j.AddRules(netproxy.Rule{From: netproxy.AnyHost, To: SelectNodes(nodes...), Link: link})
}
