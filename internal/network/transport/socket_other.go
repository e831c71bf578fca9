//go:build !linux

package transport

import (
	"errors"
	"net"
	"syscall"
	"time"
)

func configureSocket(_, _ string, _ syscall.RawConn) error { return nil }

func limitSegmentBytes(syscall.RawConn, int) error { return nil }

func checkBBR() error { return errors.ErrUnsupported }

func getTCPState(net.Conn) tcpState { return tcpState{} }

func isMissingPackets(net.Conn) bool { return false }

func restartBBR(net.Conn) {}

func startReno(net.Conn) {}

func resumeBBR(net.Conn) {}

func getBBRMinRTT(net.Conn) time.Duration { return 0 }

func growReceiveBuffer(net.Conn) {}
