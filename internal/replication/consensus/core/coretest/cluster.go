package coretest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/version"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
	"github.com/delvane/peerlog/internal/storage/wal"
)

// Envelope is a message in flight.
type Envelope struct {
	From, To *Voter
	BootID   identity.BootID // the sender's
	Message  *core.Message
}

// Cluster is a set of voters whose messages and disk writes take no time.
type Cluster struct {
	Voters []*Voter
	// Permit is the data directory of a founder.
	Permit Image
	// Cuts holds the pairs of voter IDs, lower first, that cannot reach each other.
	Cuts map[[2]int]bool
	// Filter, if set, sees each message that can arrive, and reports whether it does.
	Filter func(Envelope) bool
	// CanCopy, if set, reports whether voter may copy one more entry.
	CanCopy func(voter *Voter) bool
	// NeedsSnapshot, if set, reports whether voter's next copy step installs a snapshot.
	NeedsSnapshot func(voter *Voter) bool
	// Configure, if set, may change the configuration of each new process.
	Configure func(config *core.Config)
	// GetRoundTrip, if set, returns what a link reports. Its messages take no time regardless.
	GetRoundTrip func(from, to *Voter) time.Duration
	// GetLinkConditions, if not nil, gives the fields of core.LinkState with the same names.
	GetLinkConditions func(from, to *Voter) (isCongested, hasStalls bool)
	// HasExited, if set, reports whether from has evidence that the process of to has ended.
	HasExited func(from, to *Voter) bool
	// Violation describes the first pair of different entries that were applied at one index.
	Violation error

	random    *rand.Rand
	inFlight  []Envelope
	committed []wal.Entry
}

// NewCluster returns founders with permits and spares with empty disks, at most 9 in all. None has started.
func NewCluster(seed uint64, founderCount, spareCount int, clusterVersion version.Protocol) *Cluster {
	c := &Cluster{random: rand.New(rand.NewPCG(seed, 0)), Cuts: map[[2]int]bool{}, Permit: NewEmptyImage()}
	var members []membership.Member
	for id := 1; id <= founderCount+spareCount; id++ {
		v := &Voter{ID: id, Key: identity.Key{byte(id)}, Disk: Disk{Image: NewEmptyImage()}, cluster: c}
		c.Voters = append(c.Voters, v)
		members = append(members, v.DescribeMember())
	}
	founders, err := membership.NewList(members[:founderCount])
	if err != nil {
		panic(err)
	}
	c.Permit.Initial.Members, c.Permit.Initial.ClusterVersion = founders, clusterVersion
	for _, v := range c.Voters[:founderCount] {
		v.Image = c.Permit
	}
	return c
}

// AddVacantSeat appends a voter with the key of a vacant seat, which never starts.
func (c *Cluster) AddVacantSeat() *Voter {
	id := len(c.Voters) + 1
	v := &Voter{
		ID: id, Key: membership.NewVacantKey([8]byte{byte(id)}), Disk: Disk{Image: NewEmptyImage()}, IsVacant: true,
		cluster: c,
	}
	c.Voters = append(c.Voters, v)
	return v
}

// Refuses reports whether v has applied a list that is newer than that of other, and lacks it.
// Any other key is admitted, as if every voter had the links (R9) of the newer lists.
func (v *Voter) Refuses(other *Voter) bool {
	own, others := v.GetApplied().Members, other.GetApplied().Members
	return own != nil && others != nil && own.Version() >= others.Version() && own.FindByKey(other.Key) == nil &&
		v.wasListed[other.ID]
}

func (c *Cluster) isReachable(a, b *Voter) bool {
	return a.Process != nil && b.Process != nil && !c.isCut(a, b)
}

func (c *Cluster) isCut(a, b *Voter) bool { return c.Cuts[[2]int{min(a.ID, b.ID), max(a.ID, b.ID)}] }

func (c *Cluster) isConnected(a, b *Voter) bool {
	return c.isReachable(a, b) && !a.Refuses(b) && !b.Refuses(a)
}

// Tick advances every running voter by one tick, and then runs Settle.
func (c *Cluster) Tick() {
	for _, v := range c.Voters {
		if p := v.Process; p != nil {
			p.Machine.Tick()
			p.Machine.Flush()
		}
	}
	c.Settle()
}

// Settle delivers messages and performs disk work until none is left.
func (c *Cluster) Settle() {
	for hasWork := true; hasWork; {
		hasWork = len(c.inFlight) > 0
		envelopes := c.inFlight
		c.inFlight = nil
		for _, envelope := range envelopes {
			if c.isConnected(envelope.From, envelope.To) && (c.Filter == nil || c.Filter(envelope)) {
				c.Deliver(envelope)
			}
		}
		for _, v := range c.Voters {
			hasWork = v.Process != nil && c.stepDisk(v) || hasWork
		}
	}
}

// Redeliver passes on an envelope that Filter has withheld, unless the two voters are no longer connected.
func (c *Cluster) Redeliver(envelope Envelope) {
	if envelope.To.Process != nil && !c.isCut(envelope.From, envelope.To) && !envelope.To.Refuses(envelope.From) {
		c.Deliver(envelope)
	}
}

// Deliver passes envelope to its recipient, which must be running.
func (c *Cluster) Deliver(envelope Envelope) {
	machine := envelope.To.Machine
	machine.Receive(envelope.From.Key, envelope.BootID, envelope.Message)
	machine.Flush()
}

func (c *Cluster) stepDisk(v *Voter) (hasWork bool) {
	hasWork, err := v.performIO()
	if !hasWork && v.isCopying && !v.IsDiskHung && (c.CanCopy == nil || c.CanCopy(v)) {
		if source := c.findSource(v); source != nil {
			hasWork, err = true, v.copyFrom(source)
		}
	}
	if err != nil {
		v.stop(err)
	}
	if hasWork {
		c.checkApplied(v)
	}
	return hasWork
}

func (c *Cluster) findSource(v *Voter) *Voter {
	for _, source := range c.Voters {
		isAhead := source.GetApplied().Index > v.GetApplied().Index
		member := source.GetApplied().Members.FindByKey(v.Key)
		isListed := member != nil && member.Role == membership.RoleVoter
		if isAhead && isListed && c.isConnected(v, source) && !source.IsDiskHung {
			return source
		}
	}
	return nil
}

// checkApplied is the safety oracle: all applied entries lie on one log.
func (c *Cluster) checkApplied(v *Voter) {
	for position, entry := range v.Entries[:v.GetApplied().Index] {
		if position == len(c.committed) {
			c.committed = append(c.committed, entry)
		}
		other := c.committed[position]
		if c.Violation == nil && (other.Term != entry.Term || !bytes.Equal(other.Data, entry.Data)) {
			c.Violation = fmt.Errorf("voter %d applied term %d at index %d, where term %d was committed",
				v.ID, entry.Term, entry.Index, other.Term)
		}
	}
}

// GetCommitted returns the entries that any voter has applied. The caller must not modify them.
func (c *Cluster) GetCommitted() []wal.Entry { return c.committed }

// FindLeader returns the voter that accepts proposals in the highest term, or nil.
func (c *Cluster) FindLeader() (leader *Voter) {
	for _, v := range c.Voters {
		if v.IsAccepting() && (leader == nil || v.Status.Term > leader.Status.Term) {
			leader = v
		}
	}
	return leader
}
