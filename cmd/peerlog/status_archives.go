package main

import (
	"fmt"

	"github.com/delvane/peerlog/internal/base/units"
	"github.com/delvane/peerlog/internal/replication/retention"
)

func describeArchiveProblem(archive retention.ArchiveStatus) string {
	switch {
	case archive.IsOvertaken:
		return "the log no longer has its next events"
	case archive.RetentionUsed >= alertedRetentionUsed:
		return "the voters keep the log for it only while their disks have room"
	default:
		return ""
	}
}

func printArchiveTable(in *invocation, archives []retention.ArchiveStatus) {
	if len(archives) == 0 {
		return
	}
	rows := [][]string{{}, {"ARCHIVE", "MEMBER", "LAG", "SIZE", "RETENTION USED", "NOTE"}}
	for _, archive := range archives {
		rows = append(rows, []string{
			archive.Name, archive.MemberName, fmt.Sprint(archive.Lag), units.FormatBytes(float64(archive.LagBytes)),
			fmt.Sprintf("%.0f%%", 100*archive.RetentionUsed), describeArchiveProblem(archive),
		})
	}
	in.printTable(rows)
}
