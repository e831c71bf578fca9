package kv

import (
	"flag"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/internal/format/protocol"
)

var expensiveSeed = flag.Uint64("expensive-seed", 1, "seed of TestExpensiveRequestsDoBoundedWork")

// expensiveGenerator draws legal requests that ask for as much work as their size allows.
type expensiveGenerator struct {
	*rand.Rand
	fixture   *fixture
	keyCounts map[string]int // by prefix
	prefixes  []string
	lease     int64
}

func pickItem[T any](g *expensiveGenerator, items ...T) T { return items[g.IntN(len(items))] }

func newExpensiveGenerator(t *testing.T) *expensiveGenerator {
	f := newFixture(t)
	g := &expensiveGenerator{Rand: rand.New(rand.NewPCG(*expensiveSeed, 0)), fixture: f, keyCounts: map[string]int{}}
	g.lease = f.mustEvaluate(&protocol.Request{Kind: protocol.KindGrantLease}).Lease.ID
	fill := func(prefix string, keyCount, valueBytes int, lease int64) {
		if valueBytes > 1000 {
			for number := range keyCount {
				f.mustEvaluate(makeTxn(makePut(formatNumberedKey(prefix, number), strings.Repeat("v", valueBytes))))
				f.commit()
			}
		} else {
			f.putKeys(prefix, keyCount, strings.Repeat("v", valueBytes), lease)
		}
		g.prefixes, g.keyCounts[prefix] = append(g.prefixes, prefix), keyCount
	}
	fill("many/", 30_000, 8, 0)
	fill("large/", 20, 1<<20, 0)
	fill("long/"+strings.Repeat("k", 1000), 1000, 0, 0)
	fill("leased/", 3000, 8, g.lease)
	return g
}

func (g *expensiveGenerator) drawRange() protocol.KeyRange {
	prefix := pickItem(g, g.prefixes...)
	key := makeKey(formatNumberedKey(prefix, g.IntN(g.keyCounts[prefix])))
	suffix := protocol.KeyRange{Key: key.Key, End: protocol.NewPrefixRange([]byte(prefix)).End}
	return pickItem(g, key, suffix, protocol.NewPrefixRange([]byte(prefix)), protocol.NewPrefixRange(nil))
}

func (g *expensiveGenerator) drawOperation(number int) protocol.Operation {
	switch g.IntN(8) {
	case 0:
		deletion := makeDelete(g.drawRange())
		deletion.PreviousValue = g.IntN(2) == 0
		return deletion
	case 1:
		put := makeLeasedPut(formatNumberedKey(pickItem(g, g.prefixes...), number), pickItem(g, 0, g.lease))
		put.KeepValue, put.PreviousValue = g.IntN(2) == 0, g.IntN(4) == 0
		return put
	}
	return protocol.Operation{Kind: protocol.OperationRange, KeyRange: g.drawRange(), Range: &protocol.RangeOptions{
		Limit:       pickItem[uint64](g, 0, 1, 1, 1000),
		AtIndex:     pickItem(g, 0, 0, 2, g.fixture.replica.Position().LogIndex),
		SortField:   pickItem(g, protocol.FieldKey, protocol.FieldKey, protocol.FieldCreateIndex, protocol.FieldValue),
		Descending:  g.IntN(2) == 0,
		KeysOnly:    g.IntN(2) == 0,
		CountOnly:   g.IntN(4) == 0,
		MinModIndex: pickItem[uint64](g, 0, 0, 1<<40),
	}}
}

// drawRequest repeats one shape, because a mix would end at its first refusal.
func (g *expensiveGenerator) drawRequest() *protocol.Request {
	request, shapeSeed := makeTxn(makePut("\x00marker", "")), g.Uint64()
	shape, isCompare := *g, g.IntN(4) == 0
	for number := range pickItem(g, 1, 20, 600) {
		shape.Rand = rand.New(rand.NewPCG(shapeSeed, 0))
		if isCompare {
			request.Txn.Compares = append(request.Txn.Compares, protocol.Compare{
				KeyRange: shape.drawRange(), Field: pickItem(&shape, protocol.FieldValue, protocol.FieldModIndex),
				Relation: protocol.RelationNotEqual, Number: -1, Value: []byte("absent"),
			})
		} else {
			request.Txn.Then = append(request.Txn.Then, shape.drawOperation(number))
		}
	}
	return request
}

func TestExpensiveRequestsDoBoundedWork(t *testing.T) {
	const requestCount = 150
	g := newExpensiveGenerator(t)
	codeCounts := map[protocol.Code]int{}
	for number := range requestCount {
		request := g.drawRequest()
		if Validate(request, protocol.DefaultMaxRequestBytes) != nil {
			continue
		}
		g.fixture.changeLeader() // discards the effects of the last request
		e, counted := g.fixture.evaluator, g.fixture.startCounting()
		_, err := g.fixture.evaluateAs(adminKey, request)
		codeCounts[protocol.GetCode(err)]++
		description := []any{"request %d, which ended with %v", number, err}

		const maxKeyCount = maxVisitedKeys + DefaultMaxChangedKeys + 2*protocol.MaxTxnOperations
		require.LessOrEqual(t, counted.keyCount, maxKeyCount, description...)
		require.LessOrEqual(t, counted.byteCount, 2*maxEffectBytes, description...)
		require.LessOrEqual(t, len(e.entries), 2*DefaultMaxChangedKeys, description...)
		// The fair queue relies on the meter, so no read may bypass it.
		require.GreaterOrEqual(t, e.GetWork(), int64(counted.keyCount), description...)
	}
	require.Greater(t, codeCounts[0], requestCount/10)
	require.Greater(t, codeCounts[protocol.CodeTooLarge], requestCount/10)
}

func TestDeletedKeysDoNotSpendTheReadBudget(t *testing.T) {
	const keyBytes, keyCount = 4000, 3000
	require.Greater(t, keyBytes*keyCount, maxReadWork*bytesPerWork)
	f, prefix := newFixture(t), strings.Repeat("k", keyBytes)
	for number := range keyCount {
		f.mustEvaluate(makeTxn(makePut(formatNumberedKey(prefix, number), "")))
		if number%100 == 99 {
			f.commit()
		}
	}
	response := f.mustEvaluate(makeTxn(makeDelete(protocol.NewPrefixRange([]byte(prefix)))))
	require.EqualValues(t, keyCount, response.Txn.Results[0].Count)
}
