package main

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
)

// The ID of a restored cluster begins with random bytes and a digest of its restoreOrigin.
// node.WriteClusterWithID keeps both.
const (
	originDigestStart = 4
	originDigestEnd   = 8
)

// restoreOrigin says that a cluster's log begins at firstLogIndex, with the keys of oldClusterID at oldLogIndex.
type restoreOrigin struct {
	oldClusterID               identity.ClusterID
	oldLogIndex, firstLogIndex uint64
}

// embedDigest returns id with the digest of o.
func (o restoreOrigin) embedDigest(id identity.ClusterID) identity.ClusterID {
	encoded := slices.Concat(id[:originDigestStart], o.oldClusterID[:])
	encoded = binary.BigEndian.AppendUint64(encoded, o.oldLogIndex)
	encoded = binary.BigEndian.AppendUint64(encoded, o.firstLogIndex)
	digest := sha256.Sum256(encoded)
	copy(id[originDigestStart:originDigestEnd], digest[:])
	return id
}

func (o restoreOrigin) matchesClusterID(id identity.ClusterID) bool { return o.embedDigest(id) == id }
