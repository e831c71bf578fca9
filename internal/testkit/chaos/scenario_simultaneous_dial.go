package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/tools/netproxy"
)

func init() {
	register(Scenario{
		Name:        "simultaneous-dial",
		Description: "thousands of crossed dials with skewed delays, with and without restarts: one survivor per lane, never none",
		Duration:    5 * time.Second,
		Run:         runSimultaneousDial,
	})
}

const crossedDialsPerPair = 40

var laneStreamTypes = []transport.StreamType{transport.StreamRaftControl, transport.StreamRaftAppend}

// runSimultaneousDial first drives pairs of transports in this process, over real
// sockets and the proxy, because only there can both ends be made to dial at one
// instant. Then it makes the voters of a loaded cluster cross their dials.
func runSimultaneousDial(r *Run) {
	network := netproxy.New()
	r.CloseAtEnd(network.Close)
	pairs := make([]*dialPair, 24+r.Size.FleetFollowers*2)
	for index := range pairs {
		pairs[index] = newDialPair(r, network, index)
	}
	var crossedCount atomic.Int64
	ForEach(r, pairs, func(pair *dialPair) {
		defer pair.close()
		for range crossedDialsPerPair {
			if pair.crossDials() {
				crossedCount.Add(1)
			}
		}
	})
	r.SetFigure("dial_rounds", len(pairs)*crossedDialsPerPair)
	r.SetFigure("dial_rounds_in_which_both_ends_dialed", crossedCount.Load())
	if crossedCount.Load() < int64(len(pairs)*crossedDialsPerPair/4) {
		r.Failf("coverage", "both ends dialed in only %d rounds", crossedCount.Load())
	}

	r.StartCluster(ClusterOptions{Leaves: 1})
	r.StartLoad(r.Size.WriteRate)
	for restarts := range Rounds(r, false, false, true) {
		crossVoterDials(r, restarts)
	}
}

func crossVoterDials(r *Run, restarts bool) {
	leader, voters := r.WaitForLeader(), r.DrawNonLeaders()[:2]
	r.RunSteadyPhase(fmt.Sprintf("reset the connections of %s (restart: %v)", joinNames(voters), restarts), func() {
		defer r.AddRules(netproxy.Rule{From: SelectNodes(voters...), To: netproxy.AnyHost, Delay: r.DrawDuration(0, 20*time.Millisecond)})()
		resetConnections(r, SelectNodes(voters...), SelectNodes(r.GetVoters()...))
		if restarts {
			r.KillNodes(voters...)
			r.StartNodes(voters...)
		}
		r.WaitForCatchUp(voters...)
		for _, voter := range voters {
			r.WaitUntil(fmt.Sprintf("%s and %s have one connection per lane", leader.Name, voter.Name), func(ctx context.Context) error {
				first, firstError := getPeerStatus(ctx, leader, voter)
				second, secondError := getPeerStatus(ctx, voter, leader)
				return errors.Join(firstError, secondError, checkOneSurvivor(first, second, "control", "data"))
			})
		}
	})
}

type dialPair struct {
	run     *Run
	network *netproxy.Network
	random  *rand.Rand
	ends    []*dialEnd
}

// dialEnd is one key. It keeps its listener across restarts, so that no other socket can take the port.
type dialEnd struct {
	transport.Network
	listener  *net.TCPListener
	host      *netproxy.Host
	config    transport.Config
	transport *transport.Transport
	other     *dialEnd
	dialDelay time.Duration
}

// Listen returns a duplicate of the end's listener.
func (e *dialEnd) Listen(string) (net.Listener, error) {
	file, err := e.listener.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return net.FileListener(file)
}

func newDialPair(r *Run, network *netproxy.Network, index int) *dialPair {
	pair := &dialPair{run: r, network: network, random: rand.New(rand.NewPCG(r.Random.Uint64(), 0)), ends: []*dialEnd{{}, {}}}
	clusterID := identity.NewClusterID()
	var seeds []transport.Seed
	for side, end := range pair.ends {
		var err error
		end.listener, err = net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		r.Must(err)
		r.CloseAtEnd(func() { _ = end.listener.Close() })
		end.host, err = network.AddHost(netproxy.HostConfig{Name: fmt.Sprintf("pair-%d-%d", index, side), ListenAddress: end.listener.Addr().String()})
		r.Must(err)
		end.Network, end.other = transport.NewProxyNetwork(end.host.ProxyAddress()), pair.ends[1-side]
		end.config = transport.Config{
			PrivateKey: identity.GeneratePrivateKey(), ClusterID: clusterID, Role: []membership.Role{membership.RoleVoter, membership.RoleFollower}[index%2],
			ListenAddress: end.listener.Addr().String(), AdvertiseAddresses: []string{end.host.Address()}, Network: end,
		}
		seeds = append(seeds, transport.Seed{Key: end.config.PrivateKey.Public(), Role: end.config.Role, Addresses: end.config.AdvertiseAddresses})
	}
	pair.ends[0].config.Seeds, pair.ends[1].config.Seeds = seeds, seeds
	return pair
}

func (p *dialPair) close() {
	for _, end := range p.ends {
		end.stop()
	}
}

func (e *dialEnd) stop() {
	if e.transport != nil {
		_ = e.transport.Close()
		e.transport = nil
	}
}

func (e *dialEnd) start() (err error) {
	if e.transport, err = transport.New(e.config); err != nil {
		return err
	}
	for _, streamType := range laneStreamTypes {
		e.transport.Handle(streamType, func(stream *transport.Stream) {
			if frameType, payload, err := stream.ReadFrame(); err == nil && stream.WriteFrame(frameType, payload) == nil {
				_ = stream.Flush()
			}
		})
	}
	return e.transport.Start()
}

func (e *dialEnd) getPeerStatus() transport.PeerStatus {
	status, _ := e.transport.GetPeer(e.other.config.PrivateKey.Public())
	return status
}

// exchangeFrame opens a stream to the other end and waits for its echo.
func (e *dialEnd) exchangeFrame(ctx context.Context, streamType transport.StreamType) error {
	stream, err := e.transport.OpenStream(ctx, e.other.config.PrivateKey.Public(), streamType)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	if err := errors.Join(stream.WriteFrame(1, []byte("echo")), stream.Flush()); err != nil {
		return err
	}
	_, _, err = stream.ReadFrame()
	return err
}

// crossDials ends the pair's connections, restarts none, one or both of its ends,
// and makes both dial each lane. It reports whether both really dialed.
func (p *dialPair) crossDials() bool {
	r, first, second := p.run, p.ends[0], p.ends[1]
	var rules []netproxy.Rule
	for _, end := range p.ends {
		end.dialDelay = time.Duration(p.random.Int64N(int64(10 * time.Millisecond)))
		rules = append(rules, netproxy.Rule{From: netproxy.Hosts(end.host), To: netproxy.AnyHost, Delay: time.Duration(p.random.Int64N(int64(20 * time.Millisecond)))})
	}
	defer p.network.AddRules(rules...)()
	firstDialCount, secondDialCount := first.host.DialCount(), second.host.DialCount()
	// A silent restart leaves the other end with half-open incumbents.
	isSilent := p.random.IntN(8) == 0
	for _, connection := range first.host.GetConnections() {
		if isSilent {
			connection.Sever()
		} else {
			connection.Reset()
		}
	}
	restartedIndex := p.random.IntN(2)
	for index, end := range p.ends {
		if isSilent && index == restartedIndex || p.random.IntN(4) == 0 {
			end.stop()
		}
	}
	for _, end := range p.ends {
		if end.transport == nil {
			r.Must(end.start())
		}
	}

	start := r.Now()
	ForEach(r, p.ends, func(end *dialEnd) {
		r.Sleep(end.dialDelay)
		ForEach(r, laneStreamTypes, func(streamType transport.StreamType) {
			r.WaitUntil(end.host.Name+" gets an echo", func(ctx context.Context) error { return end.exchangeFrame(ctx, streamType) })
		})
	})
	r.Measure(Limit{Name: "both ends have used both lanes after crossed dials", Max: SilentFaultResume.Max}, start)

	r.WaitUntil(first.host.Name+" and its peer have one connection per lane", func(ctx context.Context) error {
		// Both lanes have carried a stream, so from now on no stream may fail.
		for _, end := range p.ends {
			for _, streamType := range laneStreamTypes {
				if err := end.exchangeFrame(ctx, streamType); err != nil {
					r.Failf("no-survivor", "%s lost a stream while duplicates were resolved: %v", end.host.Name, err)
				}
			}
		}
		if count := len(first.host.GetConnections()); count != len(laneStreamTypes) {
			return fmt.Errorf("the network carries %d connections: %+v", count, first.getPeerStatus())
		}
		return checkOneSurvivor(first.getPeerStatus(), second.getPeerStatus(), "control", "data")
	})
	r.Measure(Limit{Name: "one survivor per lane after crossed dials"}, start)
	return first.host.DialCount() > firstDialCount && second.host.DialCount() > secondDialCount
}
