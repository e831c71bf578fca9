package coretest

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/record"
	"github.com/delvane/peerlog/internal/replication/consensus/core"
)

// TickInterval gives the default election timeout.
const TickInterval = 10 * time.Millisecond

// defaultRoundTrip is long enough for the voters to send announcements.
const defaultRoundTrip = 20 * time.Millisecond

// Voter is one key, its disk, and its process if that runs.
type Voter struct {
	ID  int // from 1
	Key identity.Key
	Disk
	// IsDiskHung stops writes, applies and copies, from this voter too.
	IsDiskHung bool
	// IsApplyHung stops only applies.
	IsApplyHung bool
	// IsVacant makes Start do nothing.
	IsVacant bool
	// IsUnconfirmed clears core.Config.ConfirmsVoters.
	IsUnconfirmed bool
	// Err is why the last process stopped by itself, or nil.
	Err      error
	*Process // nil while the voter is down

	cluster    *Cluster
	startCount uint64
}

// Process is the driver of one core.Machine.
type Process struct {
	// LastAppended is the entry of the last proposal that Raft accepted.
	LastAppended core.EntryID

	Machine *core.Machine
	Status  *core.Status

	voter   *Voter
	config  *core.Config
	storage *core.Storage
	writes  []core.WriteJob
	applies []core.ApplyJob

	isCopying, isCopyStopped bool
	epoch                    uint64
	logIndex                 uint64 // after the last proposal
}

// Start starts a process. The nth start of voter v has the start ID 0xvnn.
func (v *Voter) Start() {
	if v.IsVacant {
		return
	}
	if v.IsFollower {
		v.Recover()
		v.stop(nil)
		return
	}
	v.startCount++
	config := &core.Config{
		Key: v.Key, Random: rand.New(rand.NewPCG(v.cluster.random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler),
		TickInterval: TickInterval, TailBytes: 1 << 20, MaxEntryBytes: 1 << 20, PlacementDelay: time.Hour,
		ConfirmsVoters: !v.IsUnconfirmed,
	}
	binary.BigEndian.PutUint64(config.BootID[:], uint64(v.ID)<<8+v.startCount)
	if v.cluster.Configure != nil {
		v.cluster.Configure(config)
	}
	v.Recover()
	v.Err = nil
	v.Process = &Process{voter: v, config: config, storage: core.NewStorage(config, &v.Disk)}
	loaded, err := v.storage.Open()
	if err != nil {
		v.stop(err)
		return
	}
	v.Machine = core.New(config, v.Process, loaded)
}

// Kill ends the process. Its queued writes are lost.
func (v *Voter) Kill() { v.Process = nil }

func (v *Voter) stop(err error) { v.Process, v.Err = nil, err }

// DescribeMember returns the voter as a member with no Raft ID.
func (v *Voter) DescribeMember() membership.Member {
	name := "voter-" + string(rune('0'+v.ID))
	return membership.Member{
		Name: name, Key: v.Key, Role: membership.RoleVoter, Addresses: []string{name + ":1"},
		Site: "site-" + string(rune('0'+v.ID%3)),
	}
}

// IsAccepting reports whether the voter accepts proposals.
func (v *Voter) IsAccepting() bool { return v.Process != nil && v.epoch != 0 }

// Propose logs a put of key unless that is empty, and members unless that is nil.
func (p *Process) Propose(key string, members *membership.List, done func(error)) {
	batch := record.Batch{BaseLogIndex: p.logIndex, Members: members}
	if key != "" {
		p.logIndex++
		pair := record.KeyValue{Key: []byte(key), CreateIndex: p.logIndex, ModIndex: p.logIndex, Version: 1}
		batch.Changes = []record.Change{{Kind: record.KindPut, KeyValue: pair}}
	}
	batch.LastLogIndex = p.logIndex
	proposal := core.Proposal{Epoch: p.epoch, Data: batch.Encode(), Members: members, Done: done}
	proposal.OnAppend = func(entry core.EntryID) { p.LastAppended = entry }
	p.Machine.Propose([]core.Proposal{proposal})
	p.Machine.Flush()
}

// performIO does one step of the disk's work, and reports whether there was any.
func (v *Voter) performIO() (hasWork bool, err error) {
	p := v.Process
	switch {
	case v.IsDiskHung:
		return false, nil
	case len(p.writes) > 0:
		jobs := p.writes
		p.writes = nil
		err = p.storage.Write(jobs)
		if err == nil && !p.isCopying {
			p.Machine.FinishWrites(jobs)
		}
	case len(p.applies) > 0 && !v.IsApplyHung:
		jobs := p.applies
		p.applies = nil
		for _, job := range jobs {
			v.Apply(job.GetEntries())
		}
		p.Machine.FinishApplies(jobs, v.GetApplied())
	case p.isCopying && p.isCopyStopped:
		err = p.finishCopy()
	default:
		return false, nil
	}
	p.Machine.Flush()
	return true, err
}

func (p *Process) finishCopy() error {
	p.isCopying = false
	loaded, err := p.storage.Load()
	if err == nil {
		p.Machine.FinishCopy(loaded)
	}
	return err
}

// copyFrom performs one step of the feed.
func (v *Voter) copyFrom(source *Voter) error {
	if v.Initial.Members == nil {
		v.Initial = source.Initial
		v.Recover()
	}
	needsSnapshot := v.cluster.NeedsSnapshot != nil && v.cluster.NeedsSnapshot(v)
	if needsSnapshot || v.GetApplied().Index < source.BaseIndex {
		return v.installSnapshot(source)
	}
	return v.copyEntry(source)
}

// installSnapshot installs the applied state of source. It keeps a log suffix that matches it.
func (v *Voter) installSnapshot(source *Voter) error {
	position := source.GetApplied().EntryID
	err := v.storage.PrepareReplace(core.EntryID{Index: position.Index})
	if err != nil {
		return err
	}
	err = v.write("install", func() {
		term, err := v.Term(position.Index)
		if err != nil || term != position.Term {
			v.Entries = source.Entries[:position.Index]
		}
		v.BaseIndex, v.State.Commit = position.Index, max(v.State.Commit, position.Index)
	})
	if err != nil {
		return err
	}
	v.Apply(v.Entries[:position.Index])
	v.isCopyStopped, err = v.storage.RecordCopy(nil)
	return err
}

// copyEntry copies the next entry that source has applied.
func (v *Voter) copyEntry(source *Voter) error {
	index := v.GetApplied().Index + 1
	entries := source.Entries[index-1 : index]
	missing := entries
	term, err := v.Term(index)
	if err == nil && term == entries[0].Term {
		missing = nil
	} else if err := v.storage.PrepareReplace(core.EntryID{Term: entries[0].Term, Index: index}); err != nil {
		return err
	}
	// Two appends, because a crash can separate the entry from its commit index.
	state := v.State
	if err := v.Append(missing, state); err != nil {
		return err
	}
	state.Commit = max(state.Commit, index)
	if err := v.Append(nil, state); err != nil {
		return err
	}
	v.Apply(entries)
	v.isCopyStopped, err = v.storage.RecordCopy(entries)
	return err
}

// The methods below implement core.Host.

func (p *Process) QueueWrite(job core.WriteJob)           { p.writes = append(p.writes, job) }
func (p *Process) QueueApply(job core.ApplyJob)           { p.applies = append(p.applies, job) }
func (p *Process) StartCopy()                             { p.isCopying, p.isCopyStopped, p.applies = true, false, nil }
func (p *Process) StopCopy()                              { p.isCopyStopped = true }
func (p *Process) GetCopyProgress() (core.Applied, int64) { return p.voter.GetApplied(), 0 }
func (p *Process) EndProposals()                          { p.epoch = 0 }
func (p *Process) PublishStatus(status *core.Status)      { p.Status = status }
func (p *Process) CountEvent(core.Event)                  {}
func (p *Process) Fail(err error)                         { p.voter.stop(err) }

func (p *Process) BeginProposals(_, epoch uint64) {
	p.epoch, p.logIndex = epoch, p.voter.GetApplied().LogIndex
}

func (p *Process) OpenLink(key identity.Key) core.Link {
	voters := p.voter.cluster.Voters
	return &link{from: p, to: voters[slices.IndexFunc(voters, func(v *Voter) bool { return v.Key == key })]}
}

// link implements core.Link. Messages pass through the codec.
type link struct {
	from    *Process
	to      *Voter
	hasLoss bool
}

func (k *link) isConnected() bool { return k.to.cluster.isConnected(k.from.voter, k.to) }

func (k *link) SendControl(message *core.Message) bool {
	decoded, err := core.DecodeMessage(uint8(message.Kind), bytes.Join(message.Encode(nil, nil), nil))
	if err != nil {
		panic(err)
	}
	c := k.to.cluster
	c.inFlight = append(c.inFlight, Envelope{From: k.from.voter, To: k.to, BootID: k.from.config.BootID, Message: decoded})
	return true
}

func (k *link) QueueData(message *core.Message) bool {
	k.hasLoss = k.hasLoss || !k.isConnected()
	return k.SendControl(message)
}

func (k *link) TakeLoss() (hasLoss bool) {
	hasLoss, k.hasLoss = k.hasLoss, false
	return hasLoss
}

func (k *link) GetState() core.LinkState {
	if k.isConnected() {
		state := core.LinkState{BootID: k.to.config.BootID, IsResponsive: true}
		if getConditions := k.to.cluster.GetLinkConditions; getConditions != nil {
			state.IsCongested, state.HasStalls = getConditions(k.from.voter, k.to)
		}
		return state
	}
	return core.LinkState{IsRefused: k.to.cluster.isReachable(k.from.voter, k.to) && k.to.Refuses(k.from.voter)}
}

func (k *link) HasExited() bool {
	hasExited := k.to.cluster.HasExited
	return hasExited != nil && hasExited(k.from.voter, k.to)
}

func (k *link) GetRoundTrip() (current, base time.Duration, isResponsive bool) {
	roundTrip := defaultRoundTrip
	if getRoundTrip := k.to.cluster.GetRoundTrip; getRoundTrip != nil {
		roundTrip = getRoundTrip(k.from.voter, k.to)
	}
	return roundTrip, roundTrip, k.isConnected()
}

func (k *link) AllowPacing(bool) {}
func (k *link) FlushData()       {}
func (k *link) Close()           {}
