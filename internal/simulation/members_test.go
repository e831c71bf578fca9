package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/history"
	"github.com/delvane/peerlog/internal/membership"
	"github.com/delvane/peerlog/internal/node"
)

// findMember returns the zero value if name is not a member.
func (c *cluster) findMember(ctx context.Context, name string) (client.Member, error) {
	list, err := c.admin.ListMembers(ctx)
	if index := slices.IndexFunc(list.Members, func(member client.Member) bool { return member.Name == name }); index >= 0 {
		return list.Members[index], nil
	}
	return client.Member{}, err
}

// changeMembers repeats change until it is acknowledged. A refusal is the final result of a request ID.
func (f *fault) changeMembers(description string, change client.MemberChange) bool {
	f.logf("%s", description)
	number := f.random.Uint64()
	return f.waitUntil(description, progressTimeout, func(ctx context.Context) error {
		_, err := f.admin.ChangeMembers(ctx, change, client.RequestID(fmt.Sprint("members-", number)))
		if errors.Is(err, client.ErrMembershipRefused) {
			number++
		}
		return err
	})
}

func (f *fault) replaceVoter() {
	leaving := f.shuffle(f.listVoters())[0]
	spec := describeNode(fmt.Sprint("voter-", f.settings.VoterCount+f.counters.add("voter replacements", 1)), membership.RoleVoter, leaving.site)
	config, _ := leaving.editConfig(func(*node.Config) {})
	config.KeyFile, spec.Member.Key = f.createKeyFile(spec.Member.Name)
	config.MembersFile, config.AdvertiseAddresses, config.ElectionTimeout.Duration = "", spec.Config.AdvertiseAddresses, electionTimeout
	config.Seeds = listSeeds(f.listMachines(membership.RoleVoter, membership.RoleRelay))
	added := f.addMachine(spec.Member, config, forkRandom(f.random))
	isPromoted := f.changeMembers("addition of "+added.name, client.MemberChange{Add: []client.Member{added.member}}) &&
		f.waitUntil("promotion of "+added.name, progressTimeout, func(ctx context.Context) error {
			member, err := f.findMember(ctx, added.name)
			if member.Learner {
				return errors.New("it is a learner")
			}
			return err
		})
	leaving.isLeaving.Store(true)
	if !isPromoted || !f.changeMembers("removal of "+leaving.name, client.MemberChange{Remove: []string{leaving.name}}) {
		return
	}
	f.holdFault() // the removed voter must disturb nobody
	leaving.kill()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.machines = exclude(f.machines, leaving)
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
	member := client.Member{Name: fmt.Sprint("guest-", f.random.Uint32()), Role: client.RoleClient, Read: client.Prefixes{leafPrefix}}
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
		drawItem(f.random, client.MemberChange{Update: []client.Member{member}}, client.MemberChange{Remove: []string{member.Name}}))
	later := f.execute(f.admin, f.newPut(registerKeys[0]), requestTimeout)
	select {
	case <-ended:
	case <-time.After(progressTimeout):
		f.failf("grant", "the watch of %v did not end within %v of the withdrawal", guest, progressTimeout)
	}
	if later.Err == nil && lastEventIndex.Load() >= later.LogIndex {
		f.failf("grant", "%v lost its grant before log index %d, and received an event of log index %d", guest, later.LogIndex, lastEventIndex.Load())
	}
}
