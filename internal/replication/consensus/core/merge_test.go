package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/delvane/peerlog/internal/storage/wal"
)

func TestGroupCommitAppliesTruncationsInOrder(t *testing.T) {
	newJob := func(term, first, last uint64) (job WriteJob) {
		for index := first; index <= last; index++ {
			job.entries = append(job.entries, &raftpb.Entry{Index: new(index), Term: new(term)})
		}
		return job
	}
	entries, _ := mergeJobs([]WriteJob{newJob(1, 3, 6), newJob(2, 2, 5), newJob(3, 4, 4)})
	expected := []wal.Entry{{Index: 2, Term: 2}, {Index: 3, Term: 2}, {Index: 4, Term: 3}}
	require.Equal(t, expected, convertFromRaft(entries))
}
