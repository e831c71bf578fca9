package node

import (
	"github.com/delvane/peerlog/internal/replication/consensus"
	"github.com/delvane/peerlog/internal/replication/feed"
)

// getDiskStatusRecord returns the file that marks a voter's replica as lost or founding. It is inside the
// replica's directory, so that it is quarantined, discarded and replaced together with the log.
func (d *DataDirectory) getDiskStatusRecord() consensus.DiskStatusRecord {
	return consensus.DiskStatusRecord{
		FS: d.fs, Path: d.join(replicaName, "trust"),
	}
}

// getUnverifiedFlag returns the counterpart for a follower or leaf.
func (d *DataDirectory) getUnverifiedFlag() feed.UnverifiedFlag {
	return feed.UnverifiedFlag{FS: d.fs, Path: d.join(replicaName, "unverified")}
}

func (d *DataDirectory) getUnsyncedFlag() feed.UnverifiedFlag {
	return feed.UnverifiedFlag{FS: d.fs, Path: d.join(replicaName, "unsynced")}
}
