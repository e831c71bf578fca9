package importer

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// DefaultProgressPrefix precedes the digest of the first record in the default progress key.
const DefaultProgressPrefix = protocol.ImportProgressPrefix

// ErrTakenOver means that a second import uses the same progress key.
var ErrTakenOver = fmt.Errorf("%w: another import has changed the progress key", client.ErrCompareFailed)

// position identifies the first recordCount records of an input, whatever their JSON text.
type position struct {
	recordCount, digest uint64
}

func (p position) addRecord(added *record) position {
	digest := xxh3.HashSeed(added.value, xxh3.HashSeed(added.key, p.digest))
	return position{recordCount: p.recordCount + 1, digest: digest}
}

// progress is the value of a progress key.
type progress struct {
	// importID stays when an import resumes. runID is that of the only call of Import that may write.
	importID, runID uint64
	applied         position
}

const progressFormat = "import=%016x run=%016x records=%d digest=%016x"

func (p progress) encode() []byte {
	return fmt.Appendf(nil, progressFormat, p.importID, p.runID, p.applied.recordCount, p.applied.digest)
}

func (p progress) withPosition(applied position) progress {
	p.applied = applied
	return p
}

// progressKey is the key in which the cluster holds the progress of an import.
type progressKey struct {
	client *client.Client
	name   string
}

// load returns the stored progress and its ModIndex, which is 0 if the key does not exist.
func (k progressKey) load(ctx context.Context) (stored progress, modIndex uint64, err error) {
	result, err := k.client.Get(ctx, k.name)
	if errors.Is(err, client.ErrKeyNotFound) {
		return progress{}, 0, nil
	} else if err != nil {
		return progress{}, 0, k.describeError(err)
	}
	// The comparison below rejects a value that does not parse.
	_, _ = fmt.Sscanf(string(result.Value), "import=%x run=%x records=%d digest=%x",
		&stored.importID, &stored.runID, &stored.applied.recordCount, &stored.applied.digest)
	if string(stored.encode()) != string(result.Value) {
		return progress{}, 0, fmt.Errorf("the key %q holds other data than the progress of an import; "+
			"choose another with --progress-key", k.name)
	}
	return stored, result.ModIndex, nil
}

// replace stores next, and reports whether the key still had modIndex.
func (k progressKey) replace(ctx context.Context, modIndex uint64, next progress) (isReplaced bool, err error) {
	_, err = k.client.CompareAndSwap(ctx, k.name, modIndex, next.encode())
	if errors.Is(err, client.ErrCompareFailed) {
		return false, nil
	}
	return err == nil, k.describeError(err)
}

// newTxn returns a transaction that runs puts and stores next, if the key holds previous.
func (k progressKey) newTxn(previous, next progress, puts []client.Op) client.Txn {
	return client.Txn{
		If:   []client.Compare{client.Value(k.name).Equal(previous.encode())},
		Then: append(puts, client.OpPut(k.name, next.encode())),
	}
}

// remove deletes the key if it holds last.
func (k progressKey) remove(ctx context.Context, last progress) error {
	_, err := k.client.Delete(ctx, k.name, client.If(client.Value(k.name).Equal(last.encode())))
	if errors.Is(err, client.ErrCompareFailed) {
		return nil // the import that has taken it over removes it
	}
	return k.describeError(err)
}

func (k progressKey) describeError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrNotHeld):
		return fmt.Errorf("progress key %q: %w; pass --progress-key with an unused key that this member may read and write",
			k.name, err)
	default:
		return fmt.Errorf("progress key %q: %w", k.name, err)
	}
}
