package nativeapi

import "github.com/delvane/peerlog/internal/server/service"

// memoryOwner is a Backend that limits the memory of responses.
type memoryOwner interface{ GetMemory() *service.Memory }

var _ memoryOwner = (*service.Service)(nil)

// getMemory returns nil, which counts nothing, for any other backend.
func (s *Server) getMemory() *service.Memory {
	if owner, ok := s.backend.(memoryOwner); ok {
		return owner.GetMemory()
	}
	return nil
}
