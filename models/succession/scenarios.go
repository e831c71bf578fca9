package main

// A process is one letter: the voters are a to e, and n is a follower. A cluster is 0 for the first one, and
// otherwise the position of its plan, from 1 on.
const (
	processNames = "abcden"
	maxPlanCount = 3
)

// signer is a key with the recover grant in some version of the first cluster's list.
type signer uint8

const (
	oldSigner signer = iota // in version 1
	newSigner               // in version 2, which has replaced oldSigner, and in every successor
)

// planSpec is a plan that an operator may sign at any time.
type planSpec struct {
	parent     uint8
	superseded []uint8
	signer     signer
	// voters are the successor's, and also the participants. Any other letter is a key that the signer has made.
	voters string
	// isIllegitimate marks the plan of a removed signer.
	isIllegitimate bool
}

type scenario struct {
	name   string
	voters string // of the first cluster
	// outdated have version 1 of the list. The others have version 2.
	outdated string
	// isolated can reach no current voter. For the others, each offer to a voter may fail unless isConnected is set.
	isolated    string
	isConnected bool
	plans       []planSpec
	// finalCluster, if not 0, must be reached or stopped for by every process once its plan is complete.
	finalCluster uint8
	// endsOldCluster requires the first cluster to end without a quorum once any plan is complete.
	endsOldCluster bool
	// allowsCancellation adds the refusals of plans, and the returns to the parent cluster.
	allowsCancellation bool
	failingVariants    []variant
}

var scenarios = []scenario{
	{
		name: "two concurrent recoveries with a common survivor", voters: "abcde",
		plans:           []planSpec{{signer: newSigner, voters: "ab"}, {signer: newSigner, voters: "bc"}},
		failingVariants: []variant{variantRetiresTwice},
	},
	{
		name: "an interrupted recovery and its repetition", voters: "abcde", finalCluster: 2,
		plans: []planSpec{
			{signer: newSigner, voters: "ab"},
			{signer: newSigner, voters: "ab", superseded: []uint8{1}},
		},
		failingVariants: []variant{variantAdoptsAnyPlan},
	},
	{
		name: "a cancelled recovery, and another with a common survivor", voters: "abcde", allowsCancellation: true,
		plans:           []planSpec{{signer: newSigner, voters: "ab"}, {signer: newSigner, voters: "ac"}},
		failingVariants: []variant{variantNoRefusal, variantForgetsRefusal},
	},
	{
		name: "cancellations of a recovery and of its repetition", voters: "abcde", allowsCancellation: true,
		plans: []planSpec{
			{signer: newSigner, voters: "ab"},
			{signer: newSigner, voters: "bc", superseded: []uint8{1}},
		},
		failingVariants: []variant{variantRetiredRefuses, variantResumesSuperseding},
	},
	{
		name: "cancellations of a recovery that was interrupted three times", voters: "abc", allowsCancellation: true,
		plans: []planSpec{
			{signer: newSigner, voters: "ab"},
			{signer: newSigner, voters: "ab", superseded: []uint8{1}},
			{signer: newSigner, voters: "a", superseded: []uint8{1, 2}},
		},
		failingVariants: []variant{variantNoRefusal, variantResumesSuperseding},
	},
	{
		name: "two disjoint recoveries, and an old majority that returns", voters: "abcde", endsOldCluster: true,
		plans:           []planSpec{{signer: newSigner, voters: "a"}, {signer: newSigner, voters: "b"}},
		failingVariants: []variant{variantTakesFirst, variantVoterAwaitsChoice},
	},
	{
		name: "two disjoint recoveries, and a third that supersedes one", voters: "abc", finalCluster: 3,
		plans: []planSpec{
			{signer: newSigner, voters: "a"},
			{signer: newSigner, voters: "b"},
			{signer: newSigner, voters: "a", parent: 1, superseded: []uint8{2}},
		},
	},
	{
		name: "an old majority returns", voters: "abcde", isConnected: true, finalCluster: 1, endsOldCluster: true,
		plans:           []planSpec{{signer: newSigner, voters: "ab"}},
		failingVariants: []variant{variantNoOffer, variantVoterAwaitsLeader},
	},
	{
		name: "a removed signer with keys of its own", voters: "abc", outdated: "cn", isConnected: true,
		plans:           []planSpec{{signer: oldSigner, voters: "x", isIllegitimate: true}},
		failingVariants: []variant{variantNoOffer, variantOnlyLeaderBlocks},
	},
	{
		name: "a removed signer with a voter that has missed the removal", voters: "abc", outdated: "cn",
		isolated: "c", isConnected: true,
		plans:           []planSpec{{signer: oldSigner, voters: "c", isIllegitimate: true}},
		failingVariants: []variant{variantAnyWitness},
	},
	{
		name: "an offline node misses a new signer and three successions", voters: "abc", outdated: "cn",
		finalCluster: 3, endsOldCluster: true,
		plans: []planSpec{
			{signer: newSigner, voters: "ab"},
			{signer: newSigner, voters: "ab", parent: 1},
			{signer: newSigner, voters: "a", parent: 2},
		},
		failingVariants: []variant{variantNoWitness},
	},
}
