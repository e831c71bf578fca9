package invariants

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAssertPanicsInTestsOnlyIfTheConditionIsFalse(t *testing.T) {
	assert.NotPanics(t, func() { Assert(true, "index is %d", 1) })
	assert.PanicsWithValue(t, "invariant violated: index is 2", func() { Assert(false, "index is %d", 2) })
}
