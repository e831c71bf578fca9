package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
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
		require.Equal(t, test.expected, protocol.GetCode(guard.getRefusal(test.inFlightBytes)), test.name)
	}
}
