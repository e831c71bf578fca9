package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/testkit/history"
)

// findMember returns the zero value if name is not a member.
func (c *cluster) findMember(ctx context.Context, name string) (client.Member, error) {
	list, err := c.admin.ListMembers(ctx)
	index := slices.IndexFunc(list.Members, func(member client.Member) bool { return member.Name == name })
	if index >= 0 {
		return list.Members[index], nil
	}
	return client.Member{}, err
}

// changeMembers repeats change until it is acknowledged. A refusal is the final result of a request ID.
func (c *cluster) changeMembers(description string, change client.MemberChange) bool {
	c.logf("    %s", description)
	number := c.newRandom().Uint64()
	return c.waitUntil(description, progressTimeout, func(ctx context.Context) error {
		_, err := c.admin.ChangeMembers(ctx, change, client.RequestID(fmt.Sprint("members-", number)))
		if errors.Is(err, client.ErrMembershipRefused) {
			number++
		}
		return err
	})
}

// startNewVoter starts a voter with a new key, which is not yet a member.
func (c *cluster) startNewVoter(site string) *machine {
	name := fmt.Sprint("voter-", c.settings.VoterCount+c.counters.add("voter additions", 1))
	spec := describeNode(name, membership.RoleVoter, site)
	config, _ := c.listVoters()[0].editConfig(func(*node.Config) {})
	config.KeyFile, spec.Member.Key = c.createKeyFile(name)
	config.PermitFile = ""
	config.AdvertiseAddresses = spec.Config.AdvertiseAddresses
	config.ElectionTimeout.Duration = electionTimeout
	config.Seeds = c.listCurrentSeeds()
	added := c.addMachine(spec.Member, config)
	added.markAsJoining()
	return added
}

// addVoter adds a new voter and waits for its promotion, as in docs/runbook.md.
func (c *cluster) addVoter(site string) (added *machine, isPromoted bool) {
	added = c.startNewVoter(site)
	name := added.name
	if !c.changeMembers("addition of "+name, client.MemberChange{Add: []client.Member{added.member}}) {
		return added, false
	}
	return added, c.waitUntil("promotion of "+name, progressTimeout, func(ctx context.Context) error {
		member, err := c.findMember(ctx, name)
		if member.Learner {
			return errors.New("it is a learner")
		}
		return err
	})
}

// removeVoter leaves the process of leaving running, because it must exit by itself and disturb nobody.
func (c *cluster) removeVoter(leaving *machine) bool {
	return c.removeVoterWith(client.MemberChange{Remove: []string{leaving.name}}, leaving)
}

func (c *cluster) removeVoterWith(removal client.MemberChange, leaving *machine) bool {
	c.counters.add("voter removals", 1)
	leaving.isLeaving.Store(true)
	leaving.isChanging.Store(true)
	if !c.changeMembers("removal of "+leaving.name, removal) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.machines = exclude(c.machines, leaving)
	c.removed = append(c.removed, leaving)
	for _, m := range c.machines { // the removal is complete, and so is every earlier change
		m.isChanging.Store(false)
	}
	return true
}

func (c *cluster) listCurrentSeeds() []transport.Seed {
	return listSeeds(c.listMachines(membership.RoleVoter, membership.RoleRelay))
}

// changeVoters adds a voter, removes one, or does both. The count stays between minVoterCount and maxVoterCount.
// It removes one of kept only if no other is left, and updates the seeds afterwards, as docs/runbook.md requires.
func (f *fault) changeVoters(adds, removes bool, kept ...*machine) {
	const minVoterCount, maxVoterCount = 3, 8
	f.voterChangeSlot <- struct{}{}
	defer func() { <-f.voterChangeSlot }()
	defer f.updateSeeds()
	voters := f.listVoters()
	leaving := append(f.shuffle(exclude(voters, kept...)), voters...)[0]
	if adds || len(voters) == minVoterCount {
		_, isPromoted := f.addVoter(leaving.site)
		if !isPromoted {
			return
		}
	}
	if removes || len(voters) == maxVoterCount {
		f.removeVoter(leaving)
	}
}

// verifyRemovedVotersExit exempts a voter that has lost its disk, which cannot know that it was a member.
func (c *cluster) verifyRemovedVotersExit() {
	for _, m := range c.listRemoved() {
		c.waitUntil("exit of the removed "+m.name, progressTimeout, func(context.Context) error {
			if m.getProcess().isKilled.Load() || m.getState().isLost {
				return nil
			}
			return errors.New("it is running")
		})
		m.kill()
	}
}

// changeLeafPrefixes forces up to two snapshots.
func (f *fault) changeLeafPrefixes() {
	leaf := f.listMachines(membership.RoleLeaf)[0]
	for _, extra := range [][]string{{optionalPrefix}, nil}[:1+f.random.IntN(2)] {
		member := leaf.member
		member.Read = slices.Concat(member.Read, extra)
		f.changeMembers(fmt.Sprint("grant of ", member.Read), client.MemberChange{Update: []client.Member{member}})
		f.holdFault()
	}
}

// withdrawGrant checks P8 for a client before it is a member, while it is, and afterwards.
func (f *fault) withdrawGrant() {
	member := client.Member{
		Name: fmt.Sprint("guest-", f.random.Uint32()), Role: client.RoleClient, Read: client.Prefixes{leafPrefix},
	}
	server, config := drawItem(f.random, f.listMachines(membership.RoleVoter, membership.RoleFollower)...), f.clientConfig
	config.KeyFile, member.Key = f.createKeyFile(member.Name)
	config.Node = server.name
	guest := f.openClient(member.Name, server.site, config)
	defer guest.Close()
	expectRefusal := func(denied request) {
		if f.execute(guest, denied, electionTimeout).Err == nil {
			f.failf("grant", "%v has no grant for its %v of %q, which succeeded", guest, denied.Kind, denied.Key)
		}
	}
	expectRefusal(newRead(history.Read, registerKeys[0]))
	f.changeMembers("addition of "+member.Name, client.MemberChange{Add: []client.Member{member}})
	var lastEventIndex atomic.Uint64
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for event, err := range guest.Watch(context.Background(), client.Prefix(leafPrefix)) {
			if err == nil {
				lastEventIndex.Store(event.ModIndex)
			}
		}
	}()
	expectRefusal(newRead(history.Read, privateKey))
	expectRefusal(f.newInsert())
	f.sleepUpTo(time.Second)

	// The server then applies the change and the writes after it in one step.
	heal := f.isolateFromNodes(server)
	time.AfterFunc(drawDuration(f.random, 2*electionTimeout), heal)
	defer heal()
	member.Read = client.Prefixes{optionalPrefix}
	f.changeMembers("withdrawal from "+member.Name,
		drawItem(f.random, client.MemberChange{Update: []client.Member{member}},
			client.MemberChange{Remove: []string{member.Name}}))
	later := f.execute(f.admin, f.newPut(registerKeys[0]), requestTimeout)
	select {
	case <-ended:
	case <-time.After(progressTimeout):
		f.failf("grant", "the watch of %v did not end within %v of the withdrawal", guest, progressTimeout)
	}
	if later.Err == nil && lastEventIndex.Load() >= later.LogIndex {
		f.failf("grant", "%v lost its grant before log index %d, and received an event of log index %d",
			guest, later.LogIndex, lastEventIndex.Load())
	}
}

// updateSeeds edits the config file of every node, which affects its next process.
func (c *cluster) updateSeeds() {
	seeds := c.listCurrentSeeds()
	for _, m := range c.listMachines() {
		m.editConfig(func(config *node.Config) { config.Seeds = seeds })
	}
}
