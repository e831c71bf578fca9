package chaos

import (
	"strings"
	"time"

	"github.com/delvane/peerlog/internal/network/transport"
)

func init() {
	register(Scenario{
		Name:        "roaming",
		Description: "read-only nodes, voters and clients change address, seen or silently; NAT rebinding; an address reused by another key",
		Duration:    20 * time.Second,
		Run:         runRoaming,
	})
}

// addressChange moves two nodes. Each is later told its address if it has not been.
type addressChange struct {
	name   string
	limit  Limit
	inject func(first, second *Node)
}

func runRoaming(r *Run) {
	var voterBehindNAT *Node
	r.StartCluster(ClusterOptions{Followers: 3, Leaves: 7, HasFleetLinks: true, BeforeStart: func() {
		voterBehindNAT = Shuffle(r, r.GetVoters())[0]
		for _, n := range append(Shuffle(r, r.GetReadOnlyNodes())[:4], voterBehindNAT) {
			n.Host.BlockInbound()
		}
	}})
	r.StartLoad(r.Size.WriteRate)
	r.RunPhase(Phase{Name: "no fault, with " + voterBehindNAT.Name + " behind a NAT", AckGap: SteadyAckGap, ChecksLag: true}, func() {
		for _, voter := range Exclude(r.GetVoters(), voterBehindNAT) {
			r.WaitForPath(voter, voterBehindNAT, transport.PathDirect)
		}
		r.Sleep(2 * time.Second)
	})

	var rounds []func()
	for _, change := range listAddressChanges(r) {
		rounds = append(rounds,
			func() { changeAddresses(r, change, Shuffle(r, r.GetReadOnlyNodes())[:2]) },
			func() { changeAddresses(r, change, r.DrawNonLeaders()[:2]) })
	}
	rounds = append(rounds, func() {
		host := Shuffle(r, r.GetLoadHosts())[0]
		r.RunSteadyPhase("silently move the client "+host.Name, func() {
			host.Roam()
			r.Sleep(SilentFaultResume.Max)
		})
	})
	for round := range Rounds(r, rounds...) {
		round()
	}
}

func listAddressChanges(r *Run) []addressChange {
	return []addressChange{
		{"move and notify", SeenChangeResume, func(first, second *Node) {
			for _, n := range []*Node{first, second} {
				n.Host.Roam()
				r.Must(n.AnnounceAddress())
			}
		}},
		{"silently move", SilentFaultResume, func(first, second *Node) {
			first.Host.Roam()
			second.Host.Roam()
		}},
		{"rebind the NAT of", SilentFaultResume, func(first, second *Node) {
			first.Host.Rebind()
			second.Host.Rebind()
		}},
		{"silently swap the addresses of", SilentFaultResume, func(first, second *Node) { first.Host.SwapAddresses(second.Host) }},
	}
}

func changeAddresses(r *Run, change addressChange, nodes []*Node) {
	r.RunSteadyPhase(change.name+" "+joinNames(nodes), func() {
		start := r.Now()
		change.inject(nodes[0], nodes[1])
		r.MeasureResume(change.limit, start, nodes...)
		for _, n := range nodes {
			r.Must(n.AnnounceAddress())
		}
		r.WaitForCatchUp(r.GetReplicas()...)
		r.Sleep(r.DrawDuration(0, time.Second))
	})
}

func joinNames(nodes []*Node) string {
	names := make([]string, len(nodes))
	for index, n := range nodes {
		names[index] = n.Name
	}
	return strings.Join(names, ", ")
}
