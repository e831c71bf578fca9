package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/base/wire"
	"github.com/delvane/peerlog/internal/format/succession"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/storage/disk"
)

// refusalPrefix and the ID of a plan name an empty file, which keeps the node from retiring for that plan.
const refusalPrefix = "succession.refused-"

// RequestRefusal makes node, a participant of plan that has a leader, refuse that plan for good.
func RequestRefusal(
	ctx context.Context, t *transport.Transport, node identity.Key, plan *succession.Plan,
) (succession.Refusal, error) {
	payload, err := queryResult(ctx, t, node, messageRefuse, plan.Append(nil))
	if err != nil {
		return succession.Refusal{}, err
	}
	return wire.Decode(payload, succession.ReadRefusal)
}

// RequestResumption succeeds once node is no longer retired. After any error but a *RefusalError the caller repeats it.
func RequestResumption(
	ctx context.Context, t *transport.Transport, node identity.Key, refusals []succession.Refusal,
) error {
	var payload []byte
	for _, refusal := range refusals {
		payload = refusal.Append(payload)
	}
	_, err := queryResult(ctx, t, node, messageResume, payload)
	return err
}

// refuse returns the encoded refusal of the plan in payload.
func (s *Server) refuse(payload []byte) ([]byte, error) {
	plan, err := wire.Decode(payload, succession.ReadPlan)
	if err != nil {
		return nil, fmt.Errorf("decode the plan: %w", err)
	}
	s.retireMutex.Lock()
	defer s.retireMutex.Unlock()
	node := s.node
	switch {
	case s.isRestarting():
		return nil, errRestarting
	case plan.Parent != node.Transport.GetClusterID() || !succession.MayRefuse(node.Record.RetiredFor):
		return nil, errors.New("the node has left the cluster that the plan succeeds")
	case !node.hasLeader():
		return nil, errors.New("the node has no leader, so the plan may still be needed")
	}
	if err := node.Directory.saveRefusal(plan); err != nil {
		return nil, err
	}
	return succession.SignRefusal(plan, node.PrivateKey).Append(nil), nil
}

// resume ends the node's retirement, if the refusals in payload cancel each plan that it has endorsed.
func (s *Server) resume(payload []byte, isRecoverer bool) error {
	var refusals []succession.Refusal
	decoder := wire.NewDecoder(payload)
	for decoder.Len() > 0 && decoder.Err() == nil {
		refusals = append(refusals, succession.ReadRefusal(decoder))
	}
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode the refusals: %w", err)
	}
	s.retireMutex.Lock()
	defer s.retireMutex.Unlock()
	directory, record := s.node.Directory, s.node.Record
	switch endorsed, isKnown, err := directory.listEndorsed(record); {
	case s.isRestarting():
		return errRestarting
	case record.RetiredFor == nil || err != nil:
		return err
	case record.IsFounding || !isKnown || !succession.CancelAll(refusals, endorsed):
		return fmt.Errorf("the %d refusals do not cancel every plan that the node has endorsed", len(refusals))
	case len(endorsed) == 0 && !isRecoverer: // no refusal shows that the cluster has a leader
		return errors.New("only a key with the recover grant may cancel a plan that no participant has refused")
	}
	// Otherwise a command that still runs would retire the node again.
	if err := directory.saveRefusal(record.RetiredFor); err != nil {
		return err
	}
	defer close(s.retired) // even a failed save may have replaced the file
	if err := directory.SaveRecord(Record{Adopted: record.Adopted}); err != nil {
		return fmt.Errorf("end the retirement: %w", err)
	}
	return errRestarting
}

func (d Directory) getRefusalPath(plan *succession.Plan) string {
	return d.join(refusalPrefix + plan.ID().String())
}

func (d Directory) saveRefusal(plan *succession.Plan) error {
	if err := disk.ReplaceFile(d.FS, d.getRefusalPath(plan), nil); err != nil {
		return fmt.Errorf("store the refusal: %w", err)
	}
	return nil
}

func (d Directory) checkNotRefused(plan *succession.Plan) error {
	switch _, err := d.FS.Stat(d.getRefusalPath(plan)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	default:
		return fmt.Errorf("the plan %s was cancelled", plan.ID())
	}
}
