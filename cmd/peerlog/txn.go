package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/protocol"
)

// maxTxnDocumentBytes allows for the largest request with every byte escaped.
const maxTxnDocumentBytes = 6 * protocol.MaxRequestBytesCeiling

type txnResultJSON struct {
	Succeeded bool                  `json:"succeeded"`
	LogIndex  uint64                `json:"log_index"`
	IsReplay  bool                  `json:"is_replay,omitempty"`
	Results   []operationResultJSON `json:"results"`
}

type operationResultJSON struct {
	Count uint64         `json:"count"`
	Keys  []keyValueJSON `json:"keys,omitempty"`
	Txn   *txnResultJSON `json:"txn,omitempty"`
}

func newTxnCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "txn [FILE]",
		Short: "Run a transaction",
		Long: `Run a transaction, read as JSON from FILE or standard input.

If every compare of "if" holds, "then" runs. Otherwise "else" runs and the exit code is 3.

A compare has "key", an optional "relation" (=, !=, < or >), and one of "value", "version",
"create_index", "mod_index" and "lease". A missing key has version 0.

An operation has "op" (get, put, del, append or txn) and, as needed, "key", "value",
"prefix": true, "lease", "keep_lease": true, "previous": true or "txn".
"key_base64" and "value_base64" carry binary data.`,
		Example: `  peerlog txn <<'END'
  {"if":   [{"key": "job/42/owner", "version": 0}],
   "then": [{"op": "put", "key": "job/42/owner", "value": "truck-7"},
            {"op": "del", "key": "queue/42"}],
   "else": [{"op": "get", "key": "job/42/owner"}]}
  END`,
		Args: requireArguments("[FILE]"),
	}
	isQueued := addQueueFlag(command)
	return bindClient(command, readFlags|writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		source, name := in.command.InOrStdin(), "standard input"
		if len(arguments) > 0 && arguments[0] != "-" {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			source, name = file, arguments[0]
		}
		document, err := readLimited(ctx, transform.NewReader(source, unicode.BOMOverride(transform.Nop)), name, maxTxnDocumentBytes)
		if err != nil {
			return err
		}
		txn, err := client.ParseTxn(document)
		if err != nil {
			return newUsageError("%s: %w", name, err)
		}
		if *isQueued {
			return in.queueTxn(ctx, txn)
		}
		return in.runWrite(func(id client.RequestID) error {
			options := append(getConsistency[client.TxnOption](in), id, client.ReportReplay(in.isReplay))
			result, err := in.client.Txn(ctx, txn, options...)
			if err != nil {
				return markMissingLease(err)
			}
			printTxnResult(in, &result)
			if !result.Succeeded {
				return client.ErrCompareFailed
			}
			return nil
		})
	})
}

func printTxnResult(in *invocation, result *client.TxnResult) {
	branch := "then"
	if !result.Succeeded {
		branch = "else"
	}
	in.printResult(newTxnResultJSON(result), "ran %q at log index %d", branch, result.LogIndex)
	if !in.isJSON {
		printTxnKeys(in, result)
	}
}

func printTxnKeys(output io.Writer, result *client.TxnResult) {
	for _, operation := range result.Results {
		for _, keyValue := range operation.KeyValues {
			fmt.Fprintf(output, "%s\n", appendKeyValue(nil, keyValue, true))
		}
		if operation.Txn != nil {
			printTxnKeys(output, operation.Txn)
		}
	}
}

func newTxnResultJSON(result *client.TxnResult) *txnResultJSON {
	if result == nil {
		return nil
	}
	converted := &txnResultJSON{Succeeded: result.Succeeded, LogIndex: result.LogIndex, Results: []operationResultJSON{}}
	converted.IsReplay = result.IsReplay
	for _, operation := range result.Results {
		next := operationResultJSON{Count: operation.Count, Txn: newTxnResultJSON(operation.Txn)}
		for _, keyValue := range operation.KeyValues {
			next.Keys = append(next.Keys, newKeyValueJSON(keyValue, true))
		}
		converted.Results = append(converted.Results, next)
	}
	return converted
}
