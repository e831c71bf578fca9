// Package relay splices connections between members.
package relay

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/transport"
)

type Config struct {
	MaxCircuitsPerKey       int
	MaxBytesPerSecondPerKey int
	Logger                  *slog.Logger
	Registerer              prometheus.Registerer
}

type Server struct{}

func New(*transport.Transport, Config) (*Server, error) { panic("not implemented") }
func (s *Server) Close() error                          { panic("not implemented") }
