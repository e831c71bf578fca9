package service

import (
	"context"
	"strings"

	"github.com/delvane/peerlog/internal/format/protocol"
)

// declareLost executes a KindDeclareLost on this node, which needs no leader and need not be readable.
func (s *Service) declareLost(ctx context.Context, request *protocol.Request) (*protocol.Response, error) {
	if s.config.Consensus == nil {
		return nil, protocol.Errorf(protocol.CodeInvalidArgument, "only a voter takes a declaration of lost voters")
	}
	var names []string
	if request.Name != "" {
		names = strings.Split(request.Name, ",")
	}
	return &protocol.Response{}, s.config.Consensus.DeclareLost(ctx, names)
}
