package sitebench

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/configfile"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/inventory"
)

// The kinds of fault.
const (
	faultKill       = "kill"        // SIGKILL, and a restart after the duration
	faultPause      = "pause"       // SIGSTOP for the duration
	faultErase      = "erase"       // kill that also deletes the data, so the node needs a snapshot
	faultRedial     = "redial"      // resets every connection of every follower and leaf
	faultMoveLeader = "move-leader" // planned handover
	// faultChangeMember adds a leaf, and removes it at its next occurrence.
	faultChangeMember = "change-member"
)

const (
	targetLeader     = "leader"
	targetSitePrefix = "site:"
	// targetFeedServersPrefix is followed by a site.
	targetFeedServersPrefix = "feed-servers:"
	// maxPhaseDuration bounds the samples that a host keeps in memory.
	maxPhaseDuration = 2 * time.Hour
	maxDivisor       = 1000
	keyPrefix        = "truck/"
)

var phaseNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,63}$`)

// Plan is the content of a plan file. docs/inventory.md describes each field.
type Plan struct {
	KeyCount   int                 `toml:"keys"`
	ValueBytes int                 `toml:"value_bytes"`
	Preloads   bool                `toml:"preload"`
	WarmUp     configfile.Duration `toml:"warm_up"`
	// WriteTimeout is bench.Options.WriteTimeout.
	WriteTimeout configfile.Duration `toml:"write_timeout"`
	// SettleTimeout bounds the wait for a host's nodes to catch up before each phase.
	SettleTimeout configfile.Duration `toml:"settle_timeout"`
	Leader        string              `toml:"leader"`
	FollowerLink  Link                `toml:"follower_link"`
	LeafLink      Link                `toml:"leaf_link"`
	Phases        []Phase             `toml:"phases"`
	// ThroughputTest is the length of each host's download over plain TCP. 0 skips it.
	ThroughputTest configfile.Duration `toml:"throughput_test"`

	// Each truck writes once in TruckWriteInterval, and its host writes to its prefix once in DispatchInterval.
	TruckWriteInterval configfile.Duration `toml:"truck_write_interval"`
	DispatchInterval   configfile.Duration `toml:"dispatch_interval"`
	QueuesTruckWrites  bool                `toml:"truck_outbox"`

	// divisor applies to the links. The rates of Phases are divided already.
	divisor int
}

// Link is the emulated access link of one follower or leaf.
type Link struct {
	// MbitPerSecond applies in each direction. 0 is unlimited.
	MbitPerSecond uint32              `toml:"mbit_per_second"`
	RoundTrip     configfile.Duration `toml:"round_trip"`
}

// Phase is one period of load at a fixed rate.
type Phase struct {
	Name             string              `toml:"name" json:"name"`
	Rate             int                 `toml:"rate" json:"offered_rate"`
	Duration         configfile.Duration `toml:"duration" json:"duration"`
	IsIncompressible bool                `toml:"incompressible" json:"incompressible"`
	HasChurn         bool                `toml:"churn" json:"churn"`
	StopsFleet       bool                `toml:"stop_fleet" json:"stop_fleet"`
	Faults           []Fault             `toml:"faults" json:"-"`
}

// Fault happens at an offset from the start of its phase, and then after each Interval unless that is 0.
type Fault struct {
	Kind     string              `toml:"kind"`
	Target   string              `toml:"target"`
	At       configfile.Duration `toml:"at"`
	Duration configfile.Duration `toml:"duration"`
	Interval configfile.Duration `toml:"interval"`
}

// isCandidate reports whether the fault's target can be member.
func (f *Fault) isCandidate(member *membership.Member) bool {
	return member.Role != membership.RoleClient && (f.Target == member.Name || f.Target == targetSitePrefix+member.Site ||
		f.Target == targetLeader && member.Role == membership.RoleVoter ||
		f.Target == targetFeedServersPrefix+member.Site && member.FeedServer)
}

func (f *Fault) hasTarget() bool { return f.Kind != faultRedial && f.Kind != faultChangeMember }

// LoadPlan reads a plan file and checks that it can run on hosts. It divides the rates of the
// phases and of the links by divisor, which fits a plan to a slow network.
func LoadPlan(path string, hosts *inventory.Inventory, divisor int) (*Plan, error) {
	if divisor < 1 || divisor > maxDivisor {
		return nil, fmt.Errorf("the divisor is %d, expected 1 to %d", divisor, maxDivisor)
	}
	plan := &Plan{KeyCount: 1_000_000, ValueBytes: 1024, divisor: divisor}
	plan.WarmUp.Duration, plan.SettleTimeout.Duration = 5*time.Second, 5*time.Minute
	plan.ThroughputTest.Duration = time.Second
	plan.TruckWriteInterval.Duration, plan.DispatchInterval.Duration = 5*time.Second, 5*time.Second
	if err := configfile.Load(path, plan); err != nil {
		return nil, err
	}
	for index := range plan.Phases {
		plan.Phases[index].Rate /= divisor
	}
	if err := plan.validate(hosts); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

func countGenerators(hosts *inventory.Inventory) (count int) {
	for _, host := range hosts.Hosts {
		count += host.Clients
	}
	return count
}

func (p *Plan) getGeneratorOptions(generatorCount int) bench.Options {
	return bench.Options{
		Prefix: keyPrefix, KeyCount: p.KeyCount / generatorCount, ValueBytes: p.ValueBytes,
		Incompressible: p.Phases[0].IsIncompressible, WriteTimeout: p.WriteTimeout.Duration,
	}
}

func (p *Plan) needsProxy() bool {
	return p.FollowerLink != Link{} || p.LeafLink != Link{} || slices.ContainsFunc(p.Phases, func(phase Phase) bool {
		return phase.HasChurn || slices.ContainsFunc(phase.Faults, func(fault Fault) bool { return fault.Kind == faultRedial })
	})
}

func (p *Plan) getLink(role membership.Role) Link {
	if role == membership.RoleLeaf {
		return p.LeafLink
	}
	return p.FollowerLink
}

func hasVoter(placements []inventory.Placement, name string) bool {
	return slices.ContainsFunc(placements, func(p inventory.Placement) bool {
		return p.Member.Name == name && p.Member.Role == membership.RoleVoter
	})
}

func (p *Plan) validate(hosts *inventory.Inventory) error {
	for _, host := range hosts.Hosts {
		if address, err := netip.ParseAddr(host.Address); err != nil || !address.Is4() {
			return fmt.Errorf("a benchmark needs IPv4 addresses, and the inventory has %q", host.Address)
		}
	}
	placements, generatorCount := hosts.ListPlacements(), countGenerators(hosts)
	switch {
	case generatorCount == 0:
		return errors.New("a benchmark needs a host with clients in the inventory")
	case len(p.Phases) == 0:
		return errors.New("expected at least one [[phases]] table")
	case p.WarmUp.Duration%time.Second != 0 || p.WarmUp.Duration > maxPhaseDuration:
		return fmt.Errorf("warm_up is %s, expected whole seconds up to %s", p.WarmUp, maxPhaseDuration)
	case p.Leader != "" && !hasVoter(placements, p.Leader):
		return fmt.Errorf("leader is %q, expected the name of a voter", p.Leader)
	}
	for index, phase := range p.Phases {
		if err := phase.validate(placements, generatorCount); err != nil {
			return fmt.Errorf("phase %d: %w", index+1, err)
		}
		if slices.ContainsFunc(p.Phases[:index], func(other Phase) bool { return other.Name == phase.Name }) {
			return fmt.Errorf("phase %d: the name %q is already in use", index+1, phase.Name)
		}
	}
	if err := new(p.getGeneratorOptions(generatorCount)).Validate(); err != nil {
		return fmt.Errorf("for each of %d clients: %w", generatorCount, err)
	}
	return nil
}

func (p *Phase) validate(placements []inventory.Placement, generatorCount int) error {
	switch duration := p.Duration.Duration; {
	case !phaseNamePattern.MatchString(p.Name):
		return fmt.Errorf("name is %q, expected 1 to 63 letters, digits, '_' or '-'", p.Name)
	case p.Rate < generatorCount:
		return fmt.Errorf("rate is %d, expected at least 1 for each of %d clients", p.Rate, generatorCount)
	case duration == 0 || duration%time.Second != 0 || duration > maxPhaseDuration:
		return fmt.Errorf("duration is %s, expected whole seconds from 1s to %s", duration, maxPhaseDuration)
	}
	for index, fault := range p.Faults {
		if err := fault.validate(placements, p.Duration.Duration); err != nil {
			return fmt.Errorf("fault %d: %w", index+1, err)
		}
	}
	return nil
}

func (f *Fault) validate(placements []inventory.Placement, phaseDuration time.Duration) error {
	kinds := []string{faultKill, faultPause, faultErase, faultRedial, faultMoveLeader, faultChangeMember}
	hasCandidate := slices.ContainsFunc(placements, func(p inventory.Placement) bool { return f.isCandidate(&p.Member) })
	switch {
	case !slices.Contains(kinds, f.Kind):
		return fmt.Errorf("kind is %q, expected one of %v", f.Kind, kinds)
	case f.At.Duration >= phaseDuration:
		return fmt.Errorf("at is %s, expected less than the phase's duration of %s", f.At, phaseDuration)
	case f.Interval.Duration != 0 && f.Interval.Duration < max(f.Duration.Duration, time.Second):
		return fmt.Errorf("interval is %s, expected at least 1s and the duration of %s", f.Interval, f.Duration)
	case !f.hasTarget() && f.Target != "":
		return fmt.Errorf("%s takes no target", f.Kind)
	case f.Kind == faultMoveLeader && !hasVoter(placements, f.Target):
		return fmt.Errorf("target is %q, expected the name of a voter", f.Target)
	case f.hasTarget() && !hasCandidate:
		return fmt.Errorf("target is %q, expected %q, the name of a node, or %q or %q and a site",
			f.Target, targetLeader, targetSitePrefix, targetFeedServersPrefix)
	}
	return nil
}
