package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get KEY",
		Short: "Read a key or a range of keys",
		Long: `Read a key or a range of keys, at one log index.

For one key it prints the value; the exit code is 3 if the key does not exist.
For a range it prints a line for each key. --json adds the indexes.`,
		Example: `  peerlog get truck/7/route
  peerlog get truck/7/map --raw > map.bin
  peerlog get --prefix truck/7/ --json
  peerlog get truck/7/route --node leaf-7 --local --min-index 18`,
		Args: requireArguments("KEY"),
	}
	flags, selection := command.Flags(), addRangeFlags(command)
	atIndex := flags.Uint64("at-index", 0, "read the state at this past log `index`")
	limit := flags.Uint64("limit", 0, "print at most this `number` of keys")
	isKeysOnly := flags.Bool("keys-only", false, "omit the values")
	isCountOnly := flags.Bool("count-only", false, "print only the number of keys")
	isDescending := flags.Bool("descending", false, "print the keys from last to first")
	isRaw := flags.Bool("raw", false, "print the value of one key without a final newline")
	bindClient(command, readFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		keys, err := selection.getRange(arguments[0])
		if err != nil {
			return err
		}
		options := append(getConsistency[client.ReadOption](in), client.AtIndex(*atIndex), client.Limit(*limit))
		if *isKeysOnly {
			options = append(options, client.KeysOnly())
		}
		if *isDescending {
			options = append(options, client.Descending())
		}
		switch {
		case *isCountOnly:
			count, logIndex, err := in.client.Count(ctx, keys, options...)
			if err == nil {
				in.printResult(map[string]uint64{"count": count, "log_index": logIndex}, "%d", count)
			}
			return err
		case selection.isSingleKey():
			return printKey(ctx, in, arguments[0], options, !*isKeysOnly, *isRaw)
		default:
			return printRange(ctx, in, keys, options, !*isKeysOnly)
		}
	})
	for _, other := range []string{"json", "prefix", "end", "keys-only", "count-only"} {
		command.MarkFlagsMutuallyExclusive("raw", other)
	}
	return command
}

func printKey(ctx context.Context, in *invocation, key string, options []client.ReadOption, hasValue, isRaw bool) error {
	result, err := in.client.Get(ctx, key, options...)
	switch {
	case in.isJSON && (err == nil || errors.Is(err, client.ErrKeyNotFound)):
		result.Key = key
		in.printJSON(struct {
			LogIndex uint64 `json:"log_index"`
			Found    bool   `json:"found"`
			keyValueJSON
		}{result.LogIndex, err == nil, newKeyValueJSON(result.KeyValue, hasValue && err == nil)})
	case err != nil:
	case !hasValue:
		fmt.Fprintln(in, quoteIfNeeded(key))
	case isRaw:
		fmt.Fprintf(in, "%s", result.Value)
	case isCharacterDevice(in.command.OutOrStdout()):
		fmt.Fprintln(in, escapeUnprintable(string(result.Value), "\n\t"))
	default:
		fmt.Fprintf(in, "%s\n", result.Value)
	}
	return err
}

// printRange holds a few pages in memory.
// After an error the JSON is incomplete, so no reader takes it for the whole range.
func printRange(ctx context.Context, in *invocation, keys client.Range, options []client.ReadOption, hasValue bool) error {
	separator, isFirstPage := "", true
	for page, err := range in.client.ScanPages(ctx, keys, append(options, client.Prefetch())...) {
		if err != nil {
			return err
		}
		if in.isJSON && isFirstPage {
			fmt.Fprintf(in, `{"log_index":%d,"keys":[`, page.LogIndex)
		}
		isFirstPage = false
		for _, keyValue := range page.KeyValues {
			if in.isJSON {
				fmt.Fprintf(in, "%s%s", separator, encodeJSON(newKeyValueJSON(keyValue, hasValue)))
				separator = ","
			} else {
				in.printLine(appendKeyValue(in.AvailableBuffer(), keyValue, hasValue))
			}
		}
		if err := in.Flush(); err != nil {
			return err
		}
	}
	if in.isJSON {
		fmt.Fprintln(in, "]}")
	}
	return nil
}
