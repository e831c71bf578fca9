package protocol

import (
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
)

// LogReport has the fields of a voter's backfill status that compare its log with those of the other voters.
// It is zero for a voter of protocol version 1.
type LogReport struct {
	RetentionLimitBytes int64          `json:"retention_limit_bytes"`
	LongerLogs          []identity.Key `json:"longer_logs"`
	UncopiedLogs        []identity.Key `json:"uncopied_logs"`
}

// HasLongestLog reports whether voter had a longer log than the senders of reports.
// A sender without a record names no longer log, so it counts only with a higher limit than those that name voter.
// The limit of a sender that has voter in UncopiedLogs shows nothing, because its log is far smaller.
func HasLongestLog(voter identity.Key, reports []LogReport) bool {
	var shorterLimit, otherLimit int64
	isNamed := false
	for _, report := range reports {
		switch {
		case slices.Contains(report.LongerLogs, voter):
			shorterLimit, isNamed = max(shorterLimit, report.RetentionLimitBytes), true
		case slices.Contains(report.UncopiedLogs, voter):
			isNamed = true
		default:
			otherLimit = max(otherLimit, report.RetentionLimitBytes)
		}
	}
	return isNamed && otherLimit <= shorterLimit
}
