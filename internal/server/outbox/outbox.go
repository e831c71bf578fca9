package outbox

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/delvane/peerlog/internal/base/identity"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
	"github.com/delvane/peerlog/internal/network/transport"
	"github.com/delvane/peerlog/internal/state/kv"
)

// progressReportInterval is how often a flush reports, so that its caller can tell a waiting leaf from a dead one.
const progressReportInterval = time.Second

// Config holds the parts of a leaf that its outbox uses.
type Config struct {
	Store     *Store
	Transport *transport.Transport
	ClusterID identity.ClusterID
	LeafKey   identity.PrivateKey
	// GetLogIndex returns the log index of the leaf's replica.
	GetLogIndex func() uint64
	// ListFences, if set, returns the fences of the abandoned writes that the leaf has forwarded.
	ListFences func() []protocol.Fence
	// GetUpstream returns a zero key while the leaf has no subscription.
	GetUpstream func() identity.Key
	Logger      *slog.Logger
	Registerer  prometheus.Registerer // may be nil
}

// Outbox takes writes from a leaf's callers, and uploads them.
type Outbox struct {
	config   Config
	uploader *Uploader
	signer   *queued.Signer // with the leaf's own key
	handlers *transport.HandlerGroup
}

// Start serves the outbox streams of config.Transport, and uploads until Close.
func Start(config Config) *Outbox {
	o := &Outbox{config: config, signer: queued.NewSigner(config.LeafKey), handlers: config.Transport.NewHandlerGroup()}
	o.uploader = NewUploader(UploaderConfig{
		Store: config.Store, ClusterID: config.ClusterID, LeafKey: config.LeafKey, GetName: o.getName,
		Logger: config.Logger, GetCurrentClusterID: config.Transport.GetClusterID, IsVoter: o.isVoter,
		IsOnline: func() bool { return !config.GetUpstream().IsZero() },
		Upload:   newUploadFunc(config.Transport, config.GetUpstream),
	})
	o.registerMetrics()
	o.handlers.Go(o.uploader.Run)
	o.handlers.Handle(transport.StreamOutbox, o.serveStream)
	return o
}

// Close returns once nothing but a call of Queue uses the store, which stays open.
func (o *Outbox) Close() { o.handlers.Close() }

// selectListedKey returns the key that members has for the leaf, which is a former one until it has the last rotation.
func (o *Outbox) selectListedKey(members *membership.List) identity.Key {
	return members.SelectListedKey(o.config.Transport.Self(), o.config.LeafKey.GetFormerKeys())
}

func (o *Outbox) getName() string {
	members := o.config.Transport.Members()
	if self := members.FindByKey(o.selectListedKey(members)); self != nil {
		return self.Name
	}
	return ""
}

// isVoter admits every key while the leaf knows no voter, because its outbox may take the space for the member list.
func (o *Outbox) isVoter(key identity.Key) bool {
	voters, member := o.config.Transport.GetVoterList().Keys, o.config.Transport.Members().FindByKey(key)
	return len(voters) == 0 || voters.Contains(key) || member != nil && member.Role == membership.RoleVoter
}

// GetStatus describes the outbox.
func (o *Outbox) GetStatus() queued.Status {
	status, _ := o.config.Store.GetStatus()
	if status.PendingCount > 0 {
		status.Delay = o.uploader.GetStatus().Delay
	}
	return status
}

// ListWarnings describes what needs an operator. No line changes with each write, because each change is reported.
func (o *Outbox) ListWarnings() (warnings []string) {
	const warningPercent = 80
	status := o.GetStatus()
	if status.UsedBytes >= status.LimitBytes/100*warningPercent {
		warnings = append(warnings, fmt.Sprintf("the outbox uses over %d%% of outbox_bytes", warningPercent))
	}
	if status.RejectedCount > 0 {
		warnings = append(warnings, "the outbox has rejected writes")
	}
	return warnings
}

// Queue queues txn for a caller that has the leaf's own key and grants. requestName may be empty.
func (o *Outbox) Queue(ctx context.Context, txn *protocol.Txn, requestName string) (queued.Position, error) {
	writes := []queued.Write{queued.NewWrite(txn, requestName, time.Now().UnixMilli())}
	if o.config.ListFences != nil {
		writes[0].Fences = o.signer.SignFences(o.config.ListFences())
	}
	return o.appendWrites(ctx, o.signer.GetKey(), writes, func(batch *queued.Batch) error {
		o.signer.Sign(batch)
		return nil
	})
}

// appendWrites refuses early what the leader would, as far as the leaf's member list tells. The leader decides anew.
func (o *Outbox) appendWrites(
	ctx context.Context, caller identity.Key, writes []queued.Write, sign func(*queued.Batch) error,
) (queued.Position, error) {
	members, name := o.config.Transport.Members(), o.getName()
	if name == "" {
		return queued.Position{}, protocol.Errorf(protocol.CodeUnavailable, "the leaf has not received the member list yet")
	}
	if caller == o.config.Transport.Self() {
		caller = o.selectListedKey(members)
	}
	access, err := kv.NewAccess(members, caller, protocol.Origin{})
	if err != nil {
		return queued.Position{}, err
	}
	if err := checkWrites(&access, writes); err != nil {
		return queued.Position{}, err
	}
	return o.config.Store.Append(ctx, Addition{
		ClusterID: o.config.ClusterID, Outbox: name, Writer: access.Principal.Name,
		LogIndex: o.config.GetLogIndex(), Writes: writes, Sign: sign,
	})
}

func checkWrites(access *kv.Access, writes []queued.Write) error {
	if err := queued.CheckSize(writes); err != nil {
		return err
	}
	for index := range writes {
		request, err := writes[index].DecodeRequest()
		if err != nil {
			return err
		}
		if err := kv.Validate(request, protocol.DefaultMaxRequestBytes); err != nil {
			return err
		}
		if err := checkRequestName(request.ID.Name); err != nil {
			return err
		}
		if err := access.Authorize(request); err != nil {
			return protocol.Errorf(protocol.CodePermissionDenied, "%v, as far as the leaf knows", err)
		}
	}
	return nil
}

// checkRequestName refuses a short window. The leaf may be offline for longer, and the cluster could then not tell a
// first attempt from the repetition of a write that has applied.
func checkRequestName(name string) error {
	parsed, err := protocol.ParseRequestName(name)
	if err == nil && parsed.Window != 0 && parsed.Window < protocol.MaxRequestWindow {
		return protocol.Errorf(protocol.CodeInvalidArgument,
			"request ID %q has a window of %v, which can end before a queued write is uploaded; "+
				"give a write that may be queued a UUIDv7 or a sequence ID", name, parsed.Window)
	}
	return err
}

// Flush waits until each write that is queued now has applied or is rejected. It passes report the status meanwhile,
// and returns the first error of that.
func (o *Outbox) Flush(ctx context.Context, report func(queued.Status) error) error {
	store := o.config.Store
	_, last := store.GetPositions()
	o.uploader.Wake()
	ticker := time.NewTicker(progressReportInterval)
	defer ticker.Stop()
	for {
		_, changed := store.GetStatus()
		if resolved, _ := store.GetPositions(); resolved.Compare(last) >= 0 && !store.needsSuccessionCheck() {
			_ = store.SaveProgress() // or after a crash, an export would list the flushed writes as unknown
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		case <-ticker.C:
			if err := report(o.GetStatus()); err != nil {
				return err
			}
		}
	}
}

// canSee reports whether caller may read and dismiss entry. A damaged write has no known writer, and no content.
func canSee(caller *membership.Member, entry *queued.Entry) bool {
	return caller.IsAdmin() || entry.Writer == caller.Name || entry.Writer == ""
}
