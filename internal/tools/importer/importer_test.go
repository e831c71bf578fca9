package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/membership"
	"github.com/delvane/peerlog/internal/node"
	"github.com/delvane/peerlog/internal/tools/devcluster"
	"github.com/delvane/peerlog/internal/tools/devcluster/clustertest"
)

// maxRequestBytes is below defaultBatchBytes, so that a large input needs smaller batches.
const maxRequestBytes = 100_000

var sharedCluster *devcluster.Cluster

func TestMain(m *testing.M) {
	options := devcluster.Options{Voters: 1}
	options.ConfigureNode = func(_ *membership.Member, config *node.Config) { config.MaxRequestBytes = maxRequestBytes }
	err := clustertest.RunWithCluster(options, func(cluster *devcluster.Cluster) error {
		sharedCluster = cluster
		m.Run()
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
}

// fixture has a prefix of its own. Its progress key is outside that prefix.
type fixture struct {
	t       *testing.T
	client  *client.Client
	prefix  string
	options Options
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	config, err := client.LoadConfig(sharedCluster.GetClientConfigPath("A"))
	require.NoError(t, err)
	config.RetryTimeout.Duration = time.Minute // the machine may be loaded
	opened, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return &fixture{t: t, client: opened, prefix: rand.Text() + "/", options: Options{ProgressKey: rand.Text()}}
}

func (f *fixture) formatLine(key, value string) string {
	return fmt.Sprintf(`{"key":%q,"value":%q}`+"\n", f.prefix+key, value)
}

// formatLines returns a line for each key from first up to end.
func (f *fixture) formatLines(first, end int) string {
	var lines strings.Builder
	for number := first; number < end; number++ {
		lines.WriteString(f.formatLine(fmt.Sprintf("%06d", number), strings.Repeat("v", 200)))
	}
	return lines.String()
}

func (f *fixture) runImport(ctx context.Context, input io.Reader) (result Result, err error) {
	options := f.options
	options.OnComplete = func(complete Result) error {
		result = complete
		return nil
	}
	err = Import(ctx, f.client, input, options)
	return result, err
}

func (f *fixture) requireImport(expected Result, input string) {
	f.t.Helper()
	result, err := f.runImport(f.t.Context(), strings.NewReader(input))
	require.NoError(f.t, err)
	require.Equal(f.t, expected, result)
	_, err = f.client.Get(f.t.Context(), f.options.ProgressKey)
	require.ErrorIs(f.t, err, client.ErrKeyNotFound)
}

func (f *fixture) requireFailure(expectedPattern, input string) {
	f.t.Helper()
	_, err := f.runImport(f.t.Context(), strings.NewReader(input))
	require.Error(f.t, err)
	require.Regexp(f.t, expectedPattern, err.Error())
}

// requireKeys checks the number of keys, and that each was written version times.
func (f *fixture) requireKeys(keyCount int, version uint64) []client.KeyValue {
	f.t.Helper()
	page, err := f.client.List(f.t.Context(), client.Prefix(f.prefix))
	require.NoError(f.t, err)
	require.Equal(f.t, keyCount, len(page.KeyValues))
	for _, keyValue := range page.KeyValues {
		require.Equal(f.t, version, keyValue.Version, keyValue.Key)
	}
	return page.KeyValues
}

func TestLaterLineWins(t *testing.T) {
	f := newFixture(t)
	var input strings.Builder
	for number := range 900 {
		input.WriteString(f.formatLine(fmt.Sprint(number%3), fmt.Sprint(number)))
	}
	f.requireImport(Result{ImportedCount: 900}, input.String())
	for index, keyValue := range f.requireKeys(3, 300) {
		require.Equal(t, fmt.Sprint(897+index), string(keyValue.Value))
	}
}

func TestImportResumesAtACorrectedLine(t *testing.T) {
	f := newFixture(t)
	for _, badLine := range []string{"{}\n", f.formatLine("refused", strings.Repeat("v", maxRequestBytes))} {
		f.prefix = rand.Text() + "/"
		f.requireFailure("^line 3001: ", f.formatLines(0, 3000)+badLine+f.formatLines(3001, 14_000))
		f.requireKeys(3000, 1)
		f.requireImport(Result{ImportedCount: 11_000, ResumedCount: 3000}, f.formatLines(0, 14_000))
		f.requireKeys(14_000, 1)
	}
}

func TestImportRefusesTheProgressOfAnotherInput(t *testing.T) {
	f := newFixture(t)
	f.requireFailure("^line 4: ", f.formatLines(0, 3)+"{}")
	f.requireFailure("does not start with the 3 records", f.formatLines(0, 2))
	f.requireFailure("does not start with the 3 records", f.formatLines(0, 1)+f.formatLines(2, 9))
	f.requireKeys(3, 1)
	f.options.Restarts = true
	f.requireImport(Result{ImportedCount: 3}, f.formatLines(0, 3))
	f.requireKeys(3, 2)

	_, err := f.client.Put(t.Context(), f.options.ProgressKey, []byte("north"))
	require.NoError(t, err)
	f.requireFailure("holds other data", f.formatLines(0, 3))
	f.options.ProgressKey = f.prefix + "progress"
	f.requireFailure("^line 1: .* is the progress key", f.formatLine("progress", ""))
}

// hookReader is an empty input whose read calls the function.
type hookReader func()

func (r hookReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestImportThatWasTakenOverWritesNothingMore(t *testing.T) {
	f := newFixture(t)
	takeOver := hookReader(func() {
		// The position stays at 0, so only the run ID differs.
		key := progressKey{client: f.client, name: f.options.ProgressKey}
		_, err := takeOverProgress(t.Context(), key, &recordSource{}, false)
		require.NoError(t, err)
	})
	input := io.MultiReader(strings.NewReader(f.formatLines(0, 2)), takeOver, strings.NewReader(f.formatLines(2, 5)))
	_, err := f.runImport(t.Context(), input)
	require.ErrorIs(t, err, ErrTakenOver)
	f.requireKeys(0, 0)
}

func TestCanceledImportsApplyEachLineOnce(t *testing.T) {
	const lineCount = 20_000
	f := newFixture(t)
	input := f.formatLines(0, lineCount)
	for part := 1; part < 8; part++ {
		ctx, cancel := context.WithCancel(t.Context())
		head := strings.NewReader(input[:len(input)*part/8])
		_, err := f.runImport(ctx, io.MultiReader(head, hookReader(cancel), iotest.ErrReader(context.Canceled)))
		require.Error(t, err)
	}
	result, err := f.runImport(t.Context(), strings.NewReader(input))
	require.NoError(t, err)
	require.EqualValues(t, lineCount, result.ImportedCount+result.ResumedCount)
	f.requireKeys(lineCount, 1)
}

func TestImportResumesIfItsResultWasNotReported(t *testing.T) {
	f := newFixture(t)
	options, outputErr := f.options, errors.New("broken pipe")
	options.OnComplete = func(Result) error { return outputErr }
	require.ErrorIs(t, Import(t.Context(), f.client, strings.NewReader(f.formatLines(0, 3)), options), outputErr)
	f.requireImport(Result{ResumedCount: 3}, f.formatLines(0, 3))
	f.requireKeys(3, 1)
}

func TestRecordOfTheLargestSizeAppliesOnce(t *testing.T) {
	f := newFixture(t)
	largeLine := f.formatLine("large", strings.Repeat("v", maxRequestBytes-len(f.prefix+"large")))
	f.requireFailure("^line 2: ", largeLine+"{}")

	// A kill between the put and the progress leaves this state.
	key := progressKey{client: f.client, name: f.options.ProgressKey}
	stored, modIndex, err := key.load(t.Context())
	require.NoError(t, err)
	isReplaced, err := key.replace(t.Context(), modIndex, stored.withPosition(position{}))
	require.NoError(t, err)
	require.True(t, isReplaced)

	f.requireImport(Result{ImportedCount: 4}, largeLine+f.formatLines(0, 3))
	f.requireKeys(4, 1)
}

func TestLeasedKeyNeedsAPolicy(t *testing.T) {
	f := newFixture(t)
	leasedLine := strings.Replace(f.formatLines(1, 2), "{", `{"lease":"00000000000000a7",`, 1)
	input := f.formatLines(0, 1) + leasedLine
	f.requireFailure("^line 2: .* has a lease", input)
	f.options.LeasePolicy = SkipLeasedKeys
	f.requireImport(Result{ResumedCount: 1, SkippedCount: 1}, input)
	f.requireKeys(1, 1)
	f.options.LeasePolicy = MakeLeasedKeysPermanent
	f.requireImport(Result{ImportedCount: 1}, leasedLine)
	require.Zero(t, f.requireKeys(2, 1)[1].Lease)
}
