// Package transport connects peers by key.
package transport

import (
	"context"
	"errors"
	"time"

	"github.com/delvane/peerlog/internal/identity"
	"github.com/delvane/peerlog/internal/membership"
)

var (
	ErrClosed       = errors.New("transport is closed")
	ErrWrongKey     = errors.New("wrong key")
	ErrWrongCluster = errors.New("wrong cluster")
	ErrNotMember    = errors.New("not a member")
	ErrVersion      = errors.New("protocol version mismatch")
	ErrDuplicateKey = errors.New("duplicate key")
)

const MaxMessageBytes = 60 << 10

type Message struct {
	Peer       identity.Key
	PeerBootID identity.BootID
	Type       uint8
	Payload    []byte
}

type Transport struct{}

func New(Config) (*Transport, error)                  { panic("not implemented") }
func (t *Transport) Start() error                     { panic("not implemented") }
func (t *Transport) Close() error                     { panic("not implemented") }
func (t *Transport) Handle(StreamType, func(*Stream)) { panic("not implemented") }
func (t *Transport) HandleMessages(func(Message))     { panic("not implemented") }
func (t *Transport) SendMessage(key identity.Key, messageType uint8, payload []byte) error {
	panic("not implemented")
}
func (t *Transport) SetMembers(*membership.List) { panic("not implemented") }
func (t *Transport) OpenStream(context.Context, identity.Key, StreamType) (*Stream, error) {
	panic("not implemented")
}
func (t *Transport) NotifyNetworkChange(advertiseAddresses []string) { panic("not implemented") }
func (t *Transport) Self() identity.Key                              { panic("not implemented") }
func (t *Transport) BootID() identity.BootID                         { panic("not implemented") }
func (t *Transport) ListenAddress() string                           { panic("not implemented") }
func (t *Transport) HandshakeCount() uint64                          { panic("not implemented") }
func (t *Transport) GetPeers() []PeerStatus                          { panic("not implemented") }
func (t *Transport) GetPeer(identity.Key) (PeerStatus, bool)         { panic("not implemented") }

type Stream struct{}

func (s *Stream) Peer() identity.Key                                      { panic("not implemented") }
func (s *Stream) PeerBootID() identity.BootID                             { panic("not implemented") }
func (s *Stream) ReadFrame() (frameType uint8, payload []byte, err error) { panic("not implemented") }
func (s *Stream) WriteFrame(frameType uint8, parts ...[]byte) error       { panic("not implemented") }
func (s *Stream) Flush() error                                            { panic("not implemented") }
func (s *Stream) Buffered() int                                           { panic("not implemented") }
func (s *Stream) SetReadDeadline(time.Time) error                         { panic("not implemented") }
func (s *Stream) SetWriteDeadline(time.Time) error                        { panic("not implemented") }
func (s *Stream) Close() error                                            { panic("not implemented") }
func (s *Stream) SetPaced(bool)                                           { panic("not implemented") }
func (s *Stream) Draining() <-chan struct{}                               { panic("not implemented") }
func (s *Stream) Done() <-chan struct{}                                   { panic("not implemented") }
func (s *Stream) IsStalled() bool                                         { panic("not implemented") }
