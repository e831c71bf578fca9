package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the data that waits in the kernel, where a ping or an
// append cannot overtake it. It does not limit the bytes in flight.
const maxUnsentBytes = 256 << 10

// unacknowledgedTimeout bounds how long the kernel retransmits, and holds the send
// buffer, after a dead connection is closed. The liveness timeouts end an open one sooner.
const unacknowledgedTimeout = congestedSilenceTimeout + 2*time.Second

// initialReceiveWindowBytes is about 1 Gbit/s for a round trip of 30 ms. Only unread bytes take memory.
const initialReceiveWindowBytes = 4 << 20

func enableBBR(descriptor int) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// configureSocket applies options that only affect speed and resource use, so it ignores their errors.
func configureSocket(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = enableBBR(int(descriptor))
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		timeoutMillis := int(unacknowledgedTimeout.Milliseconds())
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, timeoutMillis)
	})
}

// growReceiveBuffer gives conn room for a window of initialReceiveWindowBytes, where the kernel's tuning starts at
// 64 KiB and, with large packets, takes up to 2 s on a long path. SO_RCVBUF would end that tuning, and is limited to
// 208 KiB on most systems. A low-water mark grows the buffer without either effect. See journal/receive-window.md.
func growReceiveBuffer(conn net.Conn) {
	controlSocket(conn, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, initialReceiveWindowBytes)
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	})
}

// limitSegmentBytes sets the maximum segment size of both directions, before socket connects.
func limitSegmentBytes(socket syscall.RawConn, segmentBytes int) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentBytes)
	})
}

// checkBBR returns the reason why sockets cannot use BBR, or nil.
func checkBBR() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return enableBBR(descriptor)
}

// controlSocket calls operation unless conn is closed or is not a socket.
func controlSocket(conn net.Conn, operation func(descriptor int)) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { operation(int(descriptor)) })
		}
	}
}

func getTCPState(conn net.Conn) (state tcpState) {
	controlSocket(conn, func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			state = tcpState{
				rtt: time.Duration(info.Rtt) * time.Microsecond, minRTT: time.Duration(info.Min_rtt) * time.Microsecond,
				outOfOrderCount: info.Rcv_ooopack, retransmitCount: info.Total_retrans,
				hasUnsentData: info.Notsent_bytes > 0,
			}
		}
	})
	return state
}

// isMissingPackets reports whether conn has retransmitted one packet repeatedly, or has received one after a gap.
func isMissingPackets(conn net.Conn) (isMissing bool) {
	controlSocket(conn, func(descriptor int) {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		isMissing = err == nil && (info.Retransmits > 1 || info.Rcv_ooopack > 0)
	})
	return isMissing
}

// replaceBBR selects Reno if the socket uses BBR, and reports whether it has.
func replaceBBR(descriptor int) bool {
	name, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	return name == "bbr" && unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") == nil
}

// restartBBR selects Reno for an instant, because selecting the current algorithm has no effect.
func restartBBR(conn net.Conn) {
	controlSocket(conn, func(descriptor int) {
		if replaceBBR(descriptor) {
			_ = enableBBR(descriptor)
		}
	})
}

// startReno replaces BBR, whose restart clears the slow-start threshold. So the window doubles in each round trip.
func startReno(conn net.Conn) {
	restartBBR(conn)
	controlSocket(conn, func(descriptor int) { replaceBBR(descriptor) })
}

func resumeBBR(conn net.Conn) {
	controlSocket(conn, func(descriptor int) { _ = enableBBR(descriptor) })
}

// getBBRMinRTT returns the round trip by which BBR sizes the window of conn, or 0.
func getBBRMinRTT(conn net.Conn) (minRTT time.Duration) {
	controlSocket(conn, func(descriptor int) {
		if info, err := unix.GetsockoptTCPCCBBRInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CC_INFO); err == nil {
			minRTT = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return minRTT
}
