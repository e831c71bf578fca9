package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovalUnderAReleasedLeaderKeepsTheOlderLog(t *testing.T) {
	newUpgraded := func(isComplete bool) voterLog {
		status := voterStatus{OldestLogIndex: 2, Backfill: &backfillStatus{IsComplete: isComplete}}
		return voterLog{name: "upgraded", status: status}
	}
	lacking := newUpgraded(true)
	lacking.status.OldestLogIndex = 40
	holder := voterLog{name: "holder", isRemoved: true, oldestIndex: 2}
	silent := voterLog{name: "silent", key: PublicKey{1}, isRemoved: true}
	recorder := newUpgraded(true)
	recorder.status.OldestLogIndex, recorder.status.Backfill.LongerLogs = 40, []PublicKey{silent.key}
	whole, short := voterLog{oldestIndex: 2}, voterLog{oldestIndex: 40}
	for name, test := range map[string]struct {
		logs          []voterLog
		expectedError string
	}{
		"only holder":                 {[]voterLog{holder, short, short}, "only holder has the log from index 2"},
		"second holder":               {[]voterLog{holder, whole, short}, ""},
		"equal logs":                  {[]voterLog{{isRemoved: true, oldestIndex: 40}, short, short}, ""},
		"silent remaining voter":      {[]voterLog{holder, {}, short}, "only holder has"},
		"incomplete upgraded":         {[]voterLog{holder, short, newUpgraded(false)}, "run `peerlog wait upgraded`"},
		"complete upgraded":           {[]voterLog{holder, short, newUpgraded(true)}, ""},
		"complete but lacking":        {[]voterLog{holder, short, lacking}, "only holder has"},
		"silent, complete remaining":  {[]voterLog{silent, short, lacking}, ""},
		"silent, longer log":          {[]voterLog{silent, short, recorder}, "had a longer log"},
		"longer log, whole remaining": {[]voterLog{silent, whole, recorder}, ""},
		"silent, short remaining":     {[]voterLog{silent, short, short}, "silent does not answer"},
		"silent, whole remaining":     {[]voterLog{silent, whole, short}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			if err := checkRemainingLogs(test.logs); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
