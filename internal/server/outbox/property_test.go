package outbox

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
	"github.com/delvane/peerlog/internal/format/queued"
)

// model is what the callers of an outbox know. Each write has its number as its value.
type model struct {
	*fixture
	random *rand.Rand
	// expectedCodes has the refusal of each write that was ever sent to the store, or 0.
	expectedCodes map[string]protocol.Code
	// owed has the writes that the current disk has confirmed, and that no caller has dismissed.
	owed map[string]bool

	oldDisk vfs.FS
	oldOwed map[string]bool
	// hasOldDisk permits unknown outcomes, and writes of the copy that apply after later ones of the lost disk.
	hasOldDisk bool
}

func (m *model) queueWrites() {
	var txns []*protocol.Txn
	var values []string
	for range 1 + m.random.IntN(4) {
		value := strconv.Itoa(len(m.expectedCodes))
		txn, code := makeAppend(grantedTopic, value), protocol.Code(0)
		switch m.random.IntN(8) {
		case 0:
			txn, code = makeFailingAppend(value), queued.CodeCompareFailed
		case 1:
			txn, code = makeAppend("depot/scan", value), protocol.CodePermissionDenied
		}
		txns, values, m.expectedCodes[value] = append(txns, txn), append(values, value), code
	}
	if m.queue(txns...) == nil {
		for _, value := range values {
			m.owed[value] = true
		}
	}
}

func (m *model) uploadOnce() {
	m.losesReply = m.random.IntN(3) == 0
	if m.random.IntN(8) == 0 {
		m.evaluator.RefuseGrowth(protocol.NewDiskFullError("voter"))
	}
	_, _ = m.uploader.UploadNext(m.t.Context())
	m.losesReply = false
	m.evaluator.RefuseGrowth(nil)
}

func (m *model) dismissFirst() {
	if entries := m.listEntries(); len(entries) > 0 && entries[0].IsRejected() {
		delete(m.owed, getValue(&entries[0]))
		_ = m.store.Dismiss(entries[0].GetPosition(0))
	}
}

func (m *model) runStep(restoresDisks bool) {
	switch choice := m.random.IntN(100); {
	case choice < 35:
		m.queueWrites()
	case choice < 65:
		m.uploadOnce()
	case choice < 68:
		_ = m.store.SaveProgress()
	case choice < 71:
		m.dismissFirst()
	case choice < 74:
		m.changeLeader()
	case choice < 78 && len(m.uploads) > 0: // a delayed duplicate, or a leaf that tries a replay
		m.commitUpload(m.uploads[m.random.IntN(len(m.uploads))])
	case choice < 86:
		m.failsAfter = 1 + m.random.IntN(8)
	case choice < 88:
		m.isFailing = false // the failure has passed, and the process goes on
	case choice < 91:
		m.restart()
	case choice < 92:
		_ = m.store.Close()
		m.restart()
	case choice < 96 || !restoresDisks:
		m.reboot()
	case m.oldDisk == nil:
		m.oldDisk, m.oldOwed = m.copyDisk(), maps.Clone(m.owed)
	default:
		m.replaceDisk(m.oldDisk)
		m.owed, m.oldDisk, m.hasOldDisk = m.oldOwed, nil, true
	}
	if m.isFailing && m.random.IntN(2) == 0 { // the power fails at the operation that has failed first
		m.reboot()
	}
}

func (m *model) verify() {
	t := m.t
	m.reboot()
	m.drain()
	var numbers []int
	for _, value := range m.applied {
		require.Zero(t, m.expectedCodes[value], "write %s has applied", value)
		number, err := strconv.Atoi(value)
		require.NoError(t, err)
		numbers = append(numbers, number)
	}
	require.True(t, m.hasOldDisk || slices.IsSorted(numbers), "the writes have applied in the order %v", numbers)
	slices.Sort(numbers)
	require.Len(t, slices.Compact(numbers), len(m.applied), "a write has applied twice: %v", m.applied)

	refusals := m.listRefusals()
	for value, code := range refusals {
		if code != protocol.CodeUnknownOutcome || !m.hasOldDisk {
			require.Equal(t, m.expectedCodes[value], code, "the refusal of write %q", value)
		}
	}
	for value := range m.owed {
		if m.expectedCodes[value] == 0 {
			require.Contains(t, m.applied, value, "a confirmed write is lost")
		} else {
			require.Contains(t, refusals, value, "a refused write is not kept")
		}
	}
	require.EqualValues(t, len(refusals), m.getStatus().RejectedCount)
}

func TestEachConfirmedWriteAppliesOnceInOrderOrIsKept(t *testing.T) {
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{
				fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)),
				expectedCodes: map[string]protocol.Code{}, owed: map[string]bool{},
			}
			m.diskSeed = seed << 32
			for range 250 {
				m.runStep(seed%2 == 1)
			}
			m.verify()
		})
	}
}

func TestPowerLossAtEveryFileOperationLosesNoConfirmedWrite(t *testing.T) {
	for operationCount, hasFailed := 1, true; hasFailed; operationCount++ {
		m := &model{
			fixture: newFixture(t), random: rand.New(rand.NewPCG(1, 0)),
			expectedCodes: map[string]protocol.Code{}, owed: map[string]bool{},
		}
		m.diskSeed, m.failsAfter = uint64(operationCount), operationCount
		steps := []func(){m.queueWrites, m.queueWrites, m.queueWrites, m.uploadOnce, m.uploadOnce, m.dismissFirst}
		for _, step := range slices.Concat(steps, steps, steps) {
			if !m.isFailing {
				step()
			}
		}
		hasFailed = m.isFailing
		m.verify()
		require.True(t, hasFailed || operationCount > 40, "the script has only %d file operations", operationCount)
	}
}
