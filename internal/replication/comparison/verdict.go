package comparison

// outcome is the result of a check. The values are part of the wire format.
type outcome uint8

const (
	// outcomeIncomplete means that no majority of the voters has answered.
	outcomeIncomplete outcome = iota
	// outcomeDisputed means that replicas differ, and that no hash can be trusted.
	outcomeDisputed
	// outcomeDecided means that verdict.hash is the right one.
	outcomeDecided
)

type verdict struct {
	outcome outcome
	hash    rangeHash
}

// report is the answer of one replica.
type report struct {
	hash    rangeHash
	isVoter bool // false for a learner
}

// decideVerdict returns the hash of a majority of voterCount voters. A sole voter overrules a replica only together
// with most of the replicas that answer, or its own wrong value would replace the right copies.
func decideVerdict(reports []report, voterCount int) verdict {
	replicaCounts, voterCounts := map[rangeHash]int{}, map[rangeHash]int{}
	for _, answer := range reports {
		replicaCounts[answer.hash]++
		if answer.isVoter {
			voterCounts[answer.hash]++
		}
	}
	answerCount := 0
	for hash, count := range voterCounts {
		answerCount += count
		if count > voterCount/2 && (count > 1 || replicaCounts[hash] > len(reports)/2) {
			return verdict{outcome: outcomeDecided, hash: hash}
		}
	}
	if answerCount > voterCount/2 {
		return verdict{outcome: outcomeDisputed}
	}
	return verdict{outcome: outcomeIncomplete}
}
