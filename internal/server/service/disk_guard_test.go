package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/state/kv"
)

func TestGrowthNeedsRoomOnAMajorityOfVoters(t *testing.T) {
	for _, test := range []struct {
		name          string
		headrooms     []int64 // of those of three voters that answer
		inFlightBytes int
		expected      protocol.Code
	}{
		{name: "nothing measured"},
		{name: "one full disk", headrooms: []int64{-1, 100, 100}},
		{name: "two full disks", headrooms: []int64{100, -1, 0}, expected: protocol.CodeQuotaExceeded},
		{name: "one full and one down", headrooms: []int64{100, -1}, expected: protocol.CodeQuotaExceeded},
		{name: "only a full one has answered", headrooms: []int64{-1}, expected: protocol.CodeOverloaded},
		{name: "room used", headrooms: []int64{900, 100, 50}, inFlightBytes: 100, expected: protocol.CodeOverloaded},
		{name: "room left", headrooms: []int64{900, 100, 50}, inFlightBytes: 99},
	} {
		var known []diskMeasurement
		for _, headroomBytes := range test.headrooms {
			known = append(known, diskMeasurement{headroomBytes: headroomBytes, limitBytes: headroomBytes})
		}
		var guard diskGuard
		guard.limit.Store(computeGrowthLimit(known, 3))
		_, refusal := guard.getMinPriority(test.inFlightBytes)
		require.Equal(t, test.expected, protocol.GetCode(refusal), test.name)
	}
}

func TestEachPriorityHasABoundedPartOfTheWorkingSpace(t *testing.T) {
	const workingBytes, entryBytes = 64 << 20, 64 << 10
	var guard diskGuard
	guard.workingBytes.Store(workingBytes)
	var usedBytes [kv.PriorityControl]int64
	for headroomBytes := int64(0); ; headroomBytes -= entryBytes {
		guard.limit.Store(computeGrowthLimit([]diskMeasurement{{headroomBytes: headroomBytes, limitBytes: headroomBytes}}, 1))
		minPriority, refusal := guard.getMinPriority(0)
		require.Equal(t, protocol.CodeQuotaExceeded, protocol.GetCode(refusal))
		require.Greater(t, headroomBytes, int64(-workingBytes*3/4))
		if minPriority == kv.PriorityControl {
			break
		}
		usedBytes[minPriority] += entryBytes
		guard.recordEntry(entryBytes)
	}
	for _, byteCount := range usedBytes[kv.PriorityNeutral:] {
		require.Greater(t, byteCount, int64(workingBytes/32))
	}
}

func TestDeletesAreLoggedOnADiskThatAnotherProgramHasFilled(t *testing.T) {
	const workingBytes = 64 << 20
	var guard diskGuard
	guard.workingBytes.Store(workingBytes)
	guard.limit.Store(computeGrowthLimit([]diskMeasurement{{headroomBytes: -workingBytes, limitBytes: -workingBytes}}, 1))
	minPriority, _ := guard.getMinPriority(0)
	require.Equal(t, kv.PriorityCleanup, minPriority)
}
