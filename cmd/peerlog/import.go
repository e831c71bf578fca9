package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/tools/importer"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Put the keys of a JSON Lines file",
		Long: `Put the keys of a JSON Lines file, in order. Without FILE, or with "-", it reads standard input.

Each line is {"key": "...", "value": "..."}, with key_base64 or value_base64 for binary data,
or the output of "peerlog get --prefix --json". A bad line ends the import after the lines before it.
To continue an import that has not finished, repeat the command. No line applies twice.`,
		Example: `  peerlog import trucks.jsonl
  peerlog get --prefix truck/ --json | peerlog import --config other/client.toml`,
		Args: requireArguments("[FILE]"),
	}
	var options importer.Options
	flags := command.Flags()
	flags.StringVar(&options.ProgressKey, "progress-key", "",
		"unused `key` that holds the progress until the import ends (default "+importer.DefaultProgressPrefix+"HASH)")
	flags.BoolVar(&options.Restarts, "restart", false,
		"start at the first line, even if an earlier import has not finished")
	const leaseUsage = "`policy` for keys that had a lease: skip or permanent (default an error)"
	flags.Func("leased-keys", leaseUsage, func(text string) error {
		options.LeasePolicy = importer.LeasePolicy(text)
		if options.LeasePolicy != importer.SkipLeasedKeys && options.LeasePolicy != importer.MakeLeasedKeysPermanent {
			return errors.New("expected skip or permanent")
		}
		return nil
	})
	return bindClient(command, nodeIsFilter, func(ctx context.Context, in *invocation, arguments []string) error {
		if in.hasFlag("progress-key") && options.ProgressKey == "" {
			return newUsageError("--progress-key is empty")
		}
		progress := startProgress(command.ErrOrStderr())
		defer progress.stop()
		if len(arguments) == 0 || arguments[0] == "-" {
			progress.setStage("importing standard input")
			return runImport(ctx, in, io.TeeReader(command.InOrStdin(), progress), options)
		}
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		return runImport(ctx, in, progress.trackFile("importing", file), options)
	})
}

func runImport(ctx context.Context, in *invocation, source io.Reader, options importer.Options) error {
	options.OnResume = func(recordCount uint64) {
		in.command.PrintErrf("peerlog: continuing after the %d records of an earlier import\n", recordCount)
	}
	options.OnComplete = func(result importer.Result) error {
		in.printResult(result, "imported %d, already imported %d, skipped %d",
			result.ImportedCount, result.ResumedCount, result.SkippedCount)
		return in.Flush()
	}
	input := newCancelableReader(ctx, source)
	defer input.Close()
	err := importer.Import(ctx, in.client, input, options)
	switch {
	case errors.Is(err, importer.ErrProgressKept): // after a failure, a script would import everything again
		in.command.PrintErrf("peerlog: %v; delete that key\n", err)
		return nil
	case errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrNotApplied):
		// Exit code 4 would claim that nothing has applied, and 5 that there is a request ID.
		err = fmt.Errorf("%w\nTo continue the import, repeat the command without --restart", err)
		return &exitError{code: exitFailure, error: err}
	default:
		return err
	}
}
