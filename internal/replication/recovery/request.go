package recovery

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/network/fragment"
	"github.com/delvane/peerlog/internal/network/transport"
)

// A recovery stream carries one request. Each may also be answered with a refusal, which is text.
//
//	report: a Query as JSON ->            <- result: a Report as JSON
//	members ->                            <- result: the member list
//	chain ->                              <- result: the adopted successions
//	retire: plan | members ->             <- retry, or result: an endorsement, or
//	                                      <- data request;  data..., end ->  <- result: an endorsement
//	copy: applied position | cursor ->    <- data..., result;  or founded, or diverged
//	history: after | through ->           <- data: after | is events only | entries..., result
//	refuse: plan ->                       <- result: a refusal
//	resume: refusal... ->                 <- retry, or result
//	new voters: a NewVoterQuery as JSON -> <- result: each voter's Storage as JSON
const (
	messageReport = iota + 1
	messageMembers
	messageChain
	messageRetire
	messageCopy
	messageHistory

	messageResult
	messageRefusal
	messageRetry
	messageDataRequest
	messageData
	messageEnd
	messageFounded
	messageDiverged

	messageRefuse
	messageResume
	messageNewVoters

	maxRequestBytes = succession.MaxChainBytes + membership.MaxEncodedBytes
	maxReplyBytes   = 64 << 20 // a snapshot chunk with the largest value
	uploadPartBytes = 1 << 20
	frameTimeout    = 30 * time.Second
	// verifyTimeout covers the node's sync of an uploaded backup.
	verifyTimeout = 10 * time.Minute
)

// Report is a node's reply to the survey that precedes a recovery.
type Report struct {
	Role membership.Role `json:"role"`
	// LogEnd and LogIndex include the entries that are not applied.
	LogEnd   succession.EntryID `json:"log_end"`
	LogIndex uint64             `json:"log_index"`
	// AppliedLogIndex is the end of the entries that are known to have committed.
	AppliedLogIndex uint64 `json:"applied_log_index"`
	// HeldRanges is what the log holds, oldest first. FloorIndex is the Raft index of the applied retention floor, or 0.
	HeldRanges []IndexRange `json:"held_ranges"`
	FloorIndex uint64       `json:"floor_index"`
	// Term is the highest that the node has seen.
	Term uint64 `json:"term"`
	// MembersVersion is that of the list at the end of the log, or 0.
	MembersVersion uint64 `json:"members_version"`
	HasLeader      bool   `json:"has_leader"`
	// AppliedVoters are the voting members of the applied list, which decides the quorums, and AppliedMembersVersion is
	// that list's. A node of protocol version 3 reports neither.
	AppliedVoters         []membership.Member `json:"applied_voters"`
	AppliedMembersVersion uint64              `json:"applied_members_version"`
	// FormerVoters are those that the node knows to have been replaced.
	FormerVoters []identity.Key `json:"former_voters"`
	// HasData is set on a voter that replicates, and is verified or unverified. AwaitedVoters are those of its status.
	HasData       bool     `json:"has_data"`
	AwaitedVoters []string `json:"awaited_voters"`
	// FreeBytes is that of the data directory's file system, or -1. SnapshotBytes estimates a copy of the live data.
	FreeBytes     int64 `json:"free_bytes"`
	SnapshotBytes int64 `json:"snapshot_bytes"`
	// Problem says why the node is not ready, or is empty.
	Problem     string `json:"problem"`
	ChainLength int    `json:"chain_length"`
	// RetiredFor and RetiredNumber identify the plan for which the node has retired. RetiredNumber is 0 without one.
	RetiredFor    identity.ClusterID `json:"retired_for"`
	RetiredNumber uint64             `json:"retired_number"`
	// RetiredPlan encodes that plan, and EndorsedPlans is for DecodeEndorsedPlans. Protocol version 3 omits both.
	RetiredPlan   []byte `json:"retired_plan"`
	EndorsedPlans []byte `json:"endorsed_plans"`
	// OutdatedKeys are the nodes that have last connected to this one with a version that knows no successions.
	OutdatedKeys []identity.Key `json:"outdated_keys"`

	// Storage is nil unless the Query asks for it.
	Storage *Storage `json:"storage"`
	// IsReachable has each of Query.Peers for which the node can tell.
	IsReachable map[identity.Key]bool `json:"is_reachable"`
}

// RefusalError is a node's final refusal of a request.
type RefusalError struct{ Text string }

func (e *RefusalError) Error() string { return e.Text }

var errRestarting = errors.New("the node is stopping its replication")

// exchange is the requester's end of one recovery stream.
type exchange struct {
	*fragment.Conn
	close func()
}

func sendRequest(
	ctx context.Context, t *transport.Transport, node identity.Key, messageType uint8, payload []byte,
) (*exchange, error) {
	stream, err := t.OpenStream(ctx, node, transport.StreamRecovery)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { stream.Close() })
	e := &exchange{Conn: fragment.NewConn(stream), close: func() { stopClosing(); stream.Close() }}
	if err := e.WriteMessage(messageType, payload); err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

func (e *exchange) readReply(timeout time.Duration) (messageType uint8, payload []byte, err error) {
	switch messageType, payload, err = e.ReadMessage(maxReplyBytes, timeout); {
	case err != nil:
		return 0, nil, err
	case messageType == messageRefusal:
		return 0, nil, &RefusalError{Text: fmt.Sprintf("%.1000s", sanitizeText(payload))}
	case messageType == messageRetry:
		return 0, nil, errRestarting
	default:
		return messageType, payload, nil
	}
}

// sanitizeText escapes the control characters of a text from a node, which a terminal may print.
func sanitizeText(text []byte) string {
	quoted := fmt.Sprintf("%q", text)
	return quoted[1 : len(quoted)-1]
}

func newUnexpectedMessageError(messageType uint8) error {
	return fmt.Errorf("%w: unexpected recovery message of type %d", wire.ErrMalformed, messageType)
}

func queryResult(
	ctx context.Context, t *transport.Transport, node identity.Key, requestType uint8, request []byte,
) ([]byte, error) {
	e, err := sendRequest(ctx, t, node, requestType, request)
	if err != nil {
		return nil, err
	}
	defer e.close()
	messageType, payload, err := e.readReply(frameTimeout)
	if err == nil && messageType != messageResult {
		err = newUnexpectedMessageError(messageType)
	}
	return payload, err
}

// QueryReport needs no quorum, and changes nothing.
func QueryReport(ctx context.Context, t *transport.Transport, node identity.Key, query Query) (*Report, error) {
	request, err := json.Marshal(query)
	if err != nil {
		return nil, err
	}
	payload, err := queryResult(ctx, t, node, messageReport, request)
	if err != nil {
		return nil, err
	}
	report := &Report{}
	if err := json.Unmarshal(payload, report); err != nil {
		return nil, fmt.Errorf("decode the report: %w", err)
	}
	report.Problem = sanitizeText([]byte(report.Problem))
	return report, nil
}

// QueryMembers returns the list of Report.MembersVersion.
func QueryMembers(ctx context.Context, t *transport.Transport, node identity.Key) (*membership.List, error) {
	payload, err := queryResult(ctx, t, node, messageMembers, nil)
	if err != nil {
		return nil, err
	}
	return membership.DecodeList(payload)
}

// QueryChain returns the successions that node has adopted.
func QueryChain(ctx context.Context, t *transport.Transport, node identity.Key) (succession.Chain, error) {
	payload, err := queryResult(ctx, t, node, messageChain, nil)
	if err != nil {
		return nil, err
	}
	return wire.Decode(payload, succession.ReadChain)
}

// Retirement asks a participant to retire its cluster.
type Retirement struct {
	Plan    *succession.Plan
	Members *membership.List
	// OpenBackup is called if the participant is the plan's BackupHolder, and lacks the file.
	OpenBackup func() (io.ReadCloser, error)
}

// RequestRetirement returns the endorsement of node. After any error but a *RefusalError the caller repeats it:
// a running node first stores the plan and restarts, so that the end of its log can no longer change.
func RequestRetirement(
	ctx context.Context, t *transport.Transport, node identity.Key, retirement Retirement,
) (succession.Endorsement, error) {
	request := membership.AppendOptionalList(retirement.Plan.Append(nil), retirement.Members)
	e, err := sendRequest(ctx, t, node, messageRetire, request)
	if err != nil {
		return succession.Endorsement{}, err
	}
	defer e.close()
	messageType, payload, err := e.readReply(frameTimeout)
	if err == nil && messageType == messageDataRequest && node == retirement.Plan.BackupHolder {
		if err = e.uploadBackup(retirement.OpenBackup); err == nil {
			messageType, payload, err = e.readReply(verifyTimeout)
		}
	}
	if err != nil {
		return succession.Endorsement{}, err
	}
	if messageType != messageResult {
		return succession.Endorsement{}, newUnexpectedMessageError(messageType)
	}
	return wire.Decode(payload, succession.ReadEndorsement)
}

func (e *exchange) uploadBackup(open func() (io.ReadCloser, error)) error {
	file, err := open()
	if err != nil {
		return &RefusalError{Text: err.Error()}
	}
	defer file.Close()
	for part := make([]byte, uploadPartBytes); ; {
		size, err := io.ReadFull(file, part)
		if errors.Is(err, io.EOF) {
			return e.WriteMessage(messageEnd)
		}
		if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return &RefusalError{Text: err.Error()}
		}
		if err := e.WriteMessage(messageData, part[:size]); err != nil {
			return err
		}
	}
}

// uploadReader is the node's end of uploadBackup.
type uploadReader struct {
	conn      *fragment.Conn
	remaining []byte
	hasEnded  bool
}

func (r *uploadReader) Read(destination []byte) (int, error) {
	for len(r.remaining) == 0 {
		if r.hasEnded {
			return 0, io.EOF
		}
		messageType, payload, err := r.conn.ReadMessage(uploadPartBytes, frameTimeout)
		switch {
		case err != nil:
			return 0, fmt.Errorf("the upload broke off: %s", err.Error()) // io.EOF would pass for its end
		case messageType != messageData && messageType != messageEnd:
			return 0, newUnexpectedMessageError(messageType)
		}
		r.remaining, r.hasEnded = payload, messageType == messageEnd
	}
	size := copy(destination, r.remaining)
	r.remaining = r.remaining[size:]
	return size, nil
}
