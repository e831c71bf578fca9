package enrolment

import (
	"bytes"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// A device whose voters have left asks for the voter links that lead to the present ones. The query wraps a request,
// whose token or key entitles the device to the answer. It changes nothing, and a node of version 3 cannot decode it.
//
//	query: linkQueryPrefix | request
//	reply: cluster ID (16) | links
//
// The voters sign links with the ID of the last successor, which a device does not know. The reply may name any ID,
// because the signature of a known voter is all that a verdict has too.
const linkQueryPrefix = "peerlog enrolment voter links\x00"

// EncodeLinkQuery returns the query for the links from r.Voters on.
func (r *Request) EncodeLinkQuery() []byte { return slices.Concat([]byte(linkQueryPrefix), r.encoded) }

// CutLinkQuery returns the encoded request in query, and whether query is from EncodeLinkQuery.
func CutLinkQuery(query []byte) (request []byte, isLinkQuery bool) {
	return bytes.CutPrefix(query, []byte(linkQueryPrefix))
}

// EncodeLinkReply returns the reply with links, which are signed for clusterID.
func EncodeLinkReply(clusterID identity.ClusterID, links []voterchain.Link) []byte {
	return voterchain.AppendLinks(clusterID[:], links)
}

// FollowLinkReply returns the voters to which the output of EncodeLinkReply leads from r.Voters, or none.
func (r *Request) FollowLinkReply(reply []byte) (voterchain.Keys, error) {
	var clusterID identity.ClusterID
	decoder := wire.NewDecoder(reply)
	decoder.ReadFixed(clusterID[:])
	links := voterchain.ReadLinks(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return voterchain.FollowProof(clusterID, r.Voters, links)
}
