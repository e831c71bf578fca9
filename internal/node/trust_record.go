package node

import "github.com/delvane/peerlog/internal/replication/consensus"

// getTrustRecord returns the file that marks a voter's replica as lost or founding. It is inside the
// replica's directory, so that it is quarantined, discarded and replaced together with the log.
func (d *DataDirectory) getTrustRecord() consensus.TrustRecord {
	return consensus.TrustRecord{FS: d.fs, Path: d.join(replicaName, "trust"), BeforeCreate: d.RaiseFormatVersion}
}
