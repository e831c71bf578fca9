package main

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// process is the state of one voter or follower.
type process struct {
	cluster    uint8
	retiredFor uint8 // a plan, or 0
	isStopped  bool
	candidates uint8 // a bit for each authorized plan that it was offered since its last adoption
}

type state struct {
	processes [len(processNames)]process
	// endorsers has a bit for each process that has endorsed a plan.
	endorsers [maxPlanCount + 1]uint8
	// refusers has a bit for each process that has signed a refusal of a plan, and resumers for each that has left it.
	refusers, resumers [maxPlanCount + 1]uint8
}

type step struct {
	name string
	next state
	// violation describes a step that must not be possible.
	violation string
}

type model struct {
	scenario
	weakened variant
	chains   []succession.Chain // by cluster
	signers  [2]identity.PrivateKey
}

func getKey(name rune) identity.Key { return identity.Key{byte(name)} }

func listKeys(names string) (keys voterchain.Keys) {
	for _, name := range names {
		keys = append(keys, getKey(name))
	}
	return keys
}

func newModel(explored scenario, weakened variant) *model {
	m := &model{scenario: explored, weakened: weakened, chains: []succession.Chain{nil}}
	for index := range m.signers {
		seed := slices.Repeat([]byte{byte(index)}, ed25519.SeedSize)
		m.signers[index] = identity.NewPrivateKey(ed25519.NewKeyFromSeed(seed))
	}
	for index, spec := range explored.plans {
		m.chains = append(m.chains, m.chains[spec.parent].Extend(m.newSuccession(uint64(index+1), spec)))
	}
	return m
}

func (m *model) newSuccession(number uint64, spec planSpec) *succession.Succession {
	created := &succession.Succession{Plan: succession.Plan{
		Number: number, Parent: m.getID(spec.parent), Term: 1000 * number,
		Participants: listKeys(spec.voters), Recoverers: voterchain.Keys{m.signers[newSigner].Public()},
	}}
	for _, cluster := range spec.superseded {
		created.Superseded = append(created.Superseded, m.getID(cluster))
	}
	for _, name := range spec.voters {
		created.Nodes = append(created.Nodes, membership.Member{Key: getKey(name), Role: membership.RoleVoter})
		endorsement := succession.Endorsement{MembersVersion: m.getKnowledge(name, spec.parent).MembersVersion}
		if m.weakened == variantAnyWitness || !strings.ContainsRune(processNames, name) {
			endorsement.MembersVersion = math.MaxUint64
		}
		created.Endorsements = append(created.Endorsements, endorsement)
	}
	created.Sign(m.signers[spec.signer])
	return created
}

func (m *model) getID(cluster uint8) identity.ClusterID {
	return m.chains[cluster].GetClusterID(identity.ClusterID{1})
}

func (m *model) getPlan(cluster uint8) *succession.Plan {
	if cluster == 0 {
		return nil
	}
	return &m.chains[cluster].GetLast().Plan
}

func (m *model) getVoters(cluster uint8) string {
	if cluster == 0 {
		return m.voters
	}
	return m.plans[cluster-1].voters
}

func (m *model) getKnowledge(name rune, cluster uint8) succession.Knowledge {
	if cluster != 0 {
		return m.chains[cluster].GetLast().GetKnowledge()
	}
	known := newSigner
	if strings.ContainsRune(m.outdated, name) {
		known = oldSigner
	}
	return succession.Knowledge{
		Voters: listKeys(m.voters), MembersVersion: uint64(known) + 1,
		Recoverers: voterchain.Keys{m.signers[known].Public()},
	}
}

func getRole(name rune) membership.Role {
	if name == 'n' {
		return membership.RoleFollower
	}
	return membership.RoleVoter
}

func (m *model) newInitialState() (initial state) {
	for index, name := range processNames {
		initial.processes[index].isStopped = name != 'n' && !strings.ContainsRune(m.voters, name)
	}
	return initial
}

func (m *model) isComplete(current state, cluster uint8) bool {
	for index, name := range processNames {
		if strings.ContainsRune(m.getVoters(cluster), name) && current.endorsers[cluster]&(1<<index) == 0 {
			return false
		}
	}
	return true
}

// hasQuorum reports whether cluster can have a leader. It assumes the worst: that every voter runs.
func (m *model) hasQuorum(current state, cluster uint8) bool {
	activeCount := 0
	for index, name := range processNames {
		voter := current.processes[index]
		isActive := voter.cluster == cluster && voter.retiredFor == 0 && !voter.isStopped
		if isActive && strings.ContainsRune(m.getVoters(cluster), name) && !strings.ContainsRune(m.isolated, name) {
			activeCount++
		}
	}
	return activeCount > len(m.getVoters(cluster))/2
}

func (m *model) isAuthorized(name rune, cluster, offered uint8) bool {
	steps := m.chains[offered].ListAfter(m.getID(cluster))
	knowledge := m.getKnowledge(name, cluster)
	if m.weakened == variantNoWitness {
		knowledge.Voters = nil
	}
	return len(steps) > 0 && knowledge.Authorize(steps) == nil
}

func (m *model) listSteps(current state) (steps []step) {
	for index, name := range processNames {
		if current.processes[index].isStopped {
			continue
		}
		for cluster := uint8(1); int(cluster) < len(m.chains); cluster++ {
			steps = append(steps, m.listRetirements(current, index, cluster)...)
			steps = append(steps, m.listCancellations(current, index, cluster)...)
			own := current.processes[index]
			isNew := own.candidates&(1<<cluster) == 0
			mayAdopt := succession.MayAdopt(m.getPlan(own.retiredFor), m.chains[cluster]) || m.weakened == variantAdoptsAnyPlan
			if isNew && mayAdopt && m.isComplete(current, cluster) && m.isAuthorized(name, own.cluster, cluster) {
				next := current
				next.processes[index].candidates |= 1 << cluster
				steps = append(steps, step{name: fmt.Sprintf("%c verifies %d", name, cluster), next: next})
			}
		}
		steps = append(steps, m.listAdoptions(current, index)...)
	}
	return steps
}

// listRetirements ignores that a participant refuses while it has a leader, because any voter may be cut off.
func (m *model) listRetirements(current state, index int, cluster uint8) []step {
	name, own, spec := rune(processNames[index]), current.processes[index], m.plans[cluster-1]
	isGranted := m.getKnowledge(name, own.cluster).Recoverers.Contains(m.getPlan(cluster).Signer)
	mayRetire := succession.MayRetire(m.getPlan(own.retiredFor), m.getPlan(cluster)) || m.weakened == variantRetiresTwice
	isAsked := strings.ContainsRune(spec.voters, name) && current.endorsers[cluster]&(1<<index) == 0
	hasRefused := current.refusers[cluster]&(1<<index) != 0 && m.weakened != variantForgetsRefusal
	if !isAsked || own.cluster != spec.parent || !isGranted || !mayRetire || hasRefused {
		return nil
	}
	next := current
	next.processes[index].retiredFor = cluster
	if m.allowsCancellation && own.retiredFor != cluster { // only a cancellation tells the two steps apart
		return []step{{name: fmt.Sprintf("%c retires for %d", name, cluster), next: next}}
	}
	next.endorsers[cluster] |= 1 << index
	return []step{{name: fmt.Sprintf("%c endorses %d", name, cluster), next: next}}
}

// listCancellations lets a process refuse a plan at any time, although a real one does so only while it has a leader.
func (m *model) listCancellations(current state, index int, cluster uint8) []step {
	name, own, plan := rune(processNames[index]), current.processes[index], m.getPlan(cluster)
	if !m.allowsCancellation || own.cluster != m.plans[cluster-1].parent || !plan.Participants.Contains(getKey(name)) {
		return nil
	}
	next := current
	if own.retiredFor != cluster {
		mayRefuse := succession.MayRefuse(m.getPlan(own.retiredFor)) || m.weakened == variantRetiredRefuses
		if next.refusers[cluster] |= 1 << index; !mayRefuse || next == current {
			return nil
		}
		return []step{{name: fmt.Sprintf("%c refuses %d", name, cluster), next: next}}
	}
	var endorsed []*succession.Plan
	for other := uint8(1); int(other) < len(m.chains); other++ {
		isEndorsed := (current.endorsers[other]&^current.resumers[other])&(1<<index) != 0
		if isEndorsed && (other == cluster || m.weakened != variantResumesSuperseding) {
			endorsed = append(endorsed, m.getPlan(other))
		}
		if isEndorsed {
			next.resumers[other] |= 1 << index
		}
	}
	hasRefused := func(refused *succession.Plan, key identity.Key) bool {
		return current.refusers[refused.Number]&(1<<strings.IndexByte(processNames, key[0])) != 0
	}
	if !succession.MayResume(endorsed, hasRefused) && m.weakened != variantNoRefusal {
		return nil
	}
	next.processes[index].retiredFor = 0
	next.refusers[cluster] |= 1 << index
	return []step{{name: fmt.Sprintf("%c resumes from %d", name, cluster), next: next}}
}

func (m *model) listCandidates(own process) (candidates []succession.Chain) {
	for cluster, chain := range m.chains {
		mayAdopt := succession.MayAdopt(m.getPlan(own.retiredFor), chain) || m.weakened == variantAdoptsAnyPlan
		if own.candidates&(1<<cluster) != 0 && mayAdopt {
			candidates = append(candidates, chain)
		}
	}
	return candidates
}

func (m *model) listAdoptions(current state, index int) []step {
	name, own := rune(processNames[index]), current.processes[index]
	candidates, role := m.listCandidates(own), getRole(name)
	if m.weakened == variantVoterAwaitsChoice {
		role = membership.RoleFollower
	}
	selected := succession.Select(candidates, getKey(name), role)
	if m.weakened == variantTakesFirst && len(candidates) > 0 {
		selected = candidates[0]
	}
	if selected == nil {
		return nil
	}
	cluster := uint8(selected.GetNumber())
	if m.isConnected && own.retiredFor == 0 && m.isBlocked(current, index, cluster) {
		return nil
	}
	next := current
	isLeftOut := name != 'n' && !strings.ContainsRune(m.getVoters(cluster), name)
	next.processes[index] = process{cluster: cluster, isStopped: isLeftOut}
	adoption := step{name: fmt.Sprintf("%c adopts %d", name, cluster), next: next}
	adoption.violation = m.checkAdoption(current, index, cluster, candidates)
	return []step{adoption}
}

// isBlocked offers the succession of cluster to each running voter of the process at index.
func (m *model) isBlocked(current state, index int, cluster uint8) bool {
	name, own := rune(processNames[index]), current.processes[index]
	if m.weakened == variantNoOffer || strings.ContainsRune(m.isolated, name) {
		return false
	}
	for voterIndex, voterName := range processNames {
		voter := current.processes[voterIndex]
		isReachable := !voter.isStopped && voter.cluster == own.cluster && !strings.ContainsRune(m.isolated, voterName)
		if voterIndex == index || !isReachable || !strings.ContainsRune(m.getVoters(own.cluster), voterName) {
			continue
		}
		verdict := succession.Verdict{
			IsAuthorized:   m.isAuthorized(voterName, own.cluster, cluster) || m.weakened == variantOnlyLeaderBlocks,
			HasLeader:      voter.retiredFor == 0 && m.hasQuorum(current, own.cluster),
			MembersVersion: m.getKnowledge(voterName, own.cluster).MembersVersion,
		}
		role := getRole(name)
		if m.weakened == variantVoterAwaitsLeader {
			role = membership.RoleFollower
		}
		if verdict.Blocks(role, m.getKnowledge(name, own.cluster)) {
			return true
		}
	}
	return false
}
