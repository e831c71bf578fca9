package client_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The directory has the examples of the first release, and a declaration of each of its exported names.
func TestProgramsOfTheFirstReleaseCompile(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "go", "vet", "./testdata/version1").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
