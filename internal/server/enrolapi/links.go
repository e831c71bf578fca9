package enrolapi

import (
	"context"
	"errors"
	"slices"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/enrolment"
	"github.com/delvane/peerlog/internal/format/voterchain"
)

// maxProofBytes fits into a handshake frame. A device asks again for the rest of a longer proof.
const maxProofBytes = 7 << 10

// serveLinkQuery passes the query for request to any voter, because the device may know none that is left.
func (s *Server) serveLinkQuery(ctx context.Context, request *enrolment.Request) ([]byte, error) {
	if s.voter != nil {
		return s.encodeProof(request)
	}
	current := s.transport.GetVoterList().Keys
	if current.Equal(request.Voters) || len(current) == 0 {
		return enrolment.EncodeLinkReply(identity.ClusterID{}, nil), nil
	}
	return s.exchangeFrame(ctx, s.selectResponsive(slices.Clone(current)), request.EncodeLinkQuery())
}

// encodeProof runs on a voter. A key with no valid token or membership learns no voter.
func (s *Server) encodeProof(request *enrolment.Request) ([]byte, error) {
	if s.checkAuthority(request) != nil {
		return nil, errors.New("the request has no valid token or key")
	}
	proof := voterchain.SelectProof(s.transport.ListVoterLinks(), request.Voters, maxProofBytes)
	return enrolment.EncodeLinkReply(s.transport.GetClusterID(), proof), nil
}
