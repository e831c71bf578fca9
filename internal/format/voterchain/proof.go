package voterchain

import "github.com/delvane/peerlog/internal/base/identity"

// SelectProof returns the links that lead a device which trusts each of known toward the newest voters, as far as they
// fit into maxBytes. They start with the last link that one of known has signed.
func SelectProof(links []Link, known Keys, maxBytes int) []Link {
	start := len(links) - 1
	for start >= 0 && links[start].countSigners(known) == 0 {
		start--
	}
	if start < 0 {
		return nil
	}
	end := len(links)
	for len(AppendLinks(nil, links[start:end])) > maxBytes {
		end--
	}
	return links[start:end]
}

// FollowProof verifies the output of SelectProof, and returns the voters to which it leads, or none.
func FollowProof(clusterID identity.ClusterID, known Keys, links []Link) (Keys, error) {
	chain, err := New(clusterID).Extend(links, Source{Seeds: known})
	return chain.GetHead().Keys, err
}
