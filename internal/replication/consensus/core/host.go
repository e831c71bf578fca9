package core

import (
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
)

// Host receives a Machine's output. The package comment gives the order that it must keep.
type Host interface {
	// OpenLink returns a link to the voter with key.
	OpenLink(key identity.Key) Link

	QueueWrite(job WriteJob)
	QueueApply(job ApplyJob)

	StartCopy()
	// StopCopy may be called repeatedly until Machine.FinishCopy.
	StopCopy()
	// GetCopyProgress returns the applied state without its Starts, and a
	// value that changes while a snapshot or a long entry is being received.
	GetCopyProgress() (applied Applied, transferProgress int64)

	// BeginProposals starts a run of proposals, which must carry epoch. It ends at EndProposals.
	BeginProposals(term, epoch uint64)
	EndProposals()

	PublishStatus(status *Status)
	CountEvent(event Event)
	// Fail asks the driver to stop the voter, with ErrRemoved or ErrDiverged.
	Fail(err error)
}

// Link sends to one voter. It may lose, delay and reorder messages, but must not modify them.
type Link interface {
	// SendControl sends message on the control lane, and reports false if it is dropped.
	SendControl(message *Message) bool
	// QueueData queues message for the data lane, and reports false if it is dropped.
	QueueData(message *Message) bool
	// FlushData sends what QueueData has queued.
	FlushData()
	// TakeLoss reports whether the data lane may have lost a message since the last call.
	TakeLoss() bool
	// AllowPacing says whether a backlog of committed entries may yield to other traffic.
	AllowPacing(isAllowed bool)
	GetState() LinkState
	// HasExited reports whether there is evidence, which may be false, that the voter's process has just ended.
	HasExited() bool
	// GetRoundTrip returns the current and the lowest round trip, and whether any connection answers.
	GetRoundTrip() (current, base time.Duration, isResponsive bool)
	Close()
}

// LinkState describes the data lane of a Link.
type LinkState struct {
	// BootID names the process at the other end, and is zero without a connection.
	BootID       identity.BootID
	IsResponsive bool
	// IsCongested is set while data waits for bandwidth, and HasStalls while lost packets hold it up.
	IsCongested, HasStalls bool
	// IsRefused is set if the voter answered the last dial by saying that a newer member list lacks this key.
	IsRefused bool
}

// Event is something that the driver counts.
type Event string

// The events. Those that start with Drop are the reasons for dropping a message.
const (
	EventLeaderChange     Event = "leader_change"
	EventStall            Event = "stall"
	EventRecoveryElection Event = "recovery_election"
	EventForwardFailure   Event = "forward_failure"
	EventCongestion       Event = "congestion"

	DropInvalid   Event = "invalid"
	DropWrongPeer Event = "wrong_peer"
	DropSendQueue Event = "send_queue"
	DropBacklog   Event = "storage_backlog"
)
