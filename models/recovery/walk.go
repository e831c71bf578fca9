package main

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const maxWalkSteps = 70

// runWalks runs Bounds.WalkCount random executions, for bounds that are too large for runSearch.
// Result.StateCount counts steps, not distinct states. The seed of a walk is its number.
func runWalks(model *Model, timeout time.Duration) Result {
	search := &Search{Model: model}
	timer := time.AfterFunc(timeout, func() { search.isStopped.Store(true) })
	defer timer.Stop()
	var nextSeed atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := nextSeed.Add(1); seed <= int64(model.WalkCount) && !search.isStopped.Load(); seed = nextSeed.Add(1) {
				search.runWalk(rand.New(rand.NewPCG(uint64(seed), 0)))
			}
		})
	}
	workers.Wait()
	return search.buildResult(maxWalkSteps)
}

// runWalk gives each kind of step a random weight, so that some walks have early faults and others late ones.
func (search *Search) runWalk(random *rand.Rand) {
	current := search.buildInitialState()
	weights := map[string]float64{}
	var path []byte
	var chosen State
	var ordinal, chosenOrdinal uint64
	var totalWeight float64
	expander := &Expander{Model: search.Model}
	expander.visit = func(next *State, step Step) {
		ordinal++
		if next.Nodes == current.Nodes && next.Globals == current.Globals {
			return
		}
		weight, isKnown := weights[step.Format]
		if !isKnown {
			weight = float64(int(1) << random.IntN(5))
			isFault := next.FaultCount != current.FaultCount || next.ImageCount != current.ImageCount
			if !isFault && next.CampaignCount == current.CampaignCount {
				weight *= 10
			}
			weights[step.Format] = weight
		}
		if next.Violation != NoViolation {
			weight = 1e12
		}
		totalWeight += weight
		if random.Float64()*totalWeight < weight {
			chosen, chosenOrdinal = *next, ordinal
		}
	}
	stepCount := int64(0)
	for ; stepCount < maxWalkSteps; stepCount++ {
		ordinal, totalWeight = 0, 0
		expander.expandState(&current)
		if totalWeight == 0 {
			break
		}
		current, path = chosen, binary.AppendUvarint(path, chosenOrdinal)
		violation, stalled := current.Violation, NodeSet(0)
		if violation == NoViolation && search.ChecksLiveness {
			stopped := search.stopCampaigns(&current)
			violation, stalled = search.findStall(&stopped)
		}
		if violation != NoViolation {
			search.recordViolation(violation, path, stalled)
			break
		}
	}
	search.stateCount.Add(stepCount)
}
