package enrolment

import (
	"bytes"
	"slices"
)

// A device whose voters have left asks for the voter links that lead to the present ones. The query wraps a request,
// whose token or key entitles the device to the answer. It changes nothing, and a node of version 3 cannot decode it.
//
//	query: linkQueryPrefix | request
//	reply: links
const linkQueryPrefix = "peerlog enrolment voter links\x00"

// EncodeLinkQuery returns the query for the links from r.Voters on.
func (r *Request) EncodeLinkQuery() []byte { return slices.Concat([]byte(linkQueryPrefix), r.encoded) }

// CutLinkQuery returns the encoded request in query, and whether query is from EncodeLinkQuery.
func CutLinkQuery(query []byte) (request []byte, isLinkQuery bool) {
	return bytes.CutPrefix(query, []byte(linkQueryPrefix))
}
