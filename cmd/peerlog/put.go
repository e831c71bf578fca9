package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/client"
	"github.com/delvane/peerlog/internal/format/jsonform"
)

// conditionFlags are the compares of a single write.
type conditionFlags struct {
	modIndex  uint64
	value     string
	isMissing bool
	guard     string
}

func addGuardFlag(command *cobra.Command) *conditionFlags {
	conditions := &conditionFlags{}
	command.Flags().StringVar(&conditions.guard, "guard", "", "only while a lock is held; `KEY=TOKEN`, as printed by 'peerlog lock'")
	return conditions
}

func addConditionFlags(command *cobra.Command) *conditionFlags {
	conditions := addGuardFlag(command)
	command.Flags().Uint64Var(&conditions.modIndex, "if-mod-index", 0, "only if KEY was last put at this log `index`")
	command.Flags().StringVar(&conditions.value, "if-value", "", "only if KEY has this `value`")
	return conditions
}

func (f *conditionFlags) listCompares(in *invocation, key string) ([]client.Compare, error) {
	var compares []client.Compare
	if in.hasFlag("if-mod-index") {
		compares = append(compares, client.ModIndex(key).Equal(f.modIndex))
	}
	if in.hasFlag("if-value") {
		compares = append(compares, client.Value(key).Equal([]byte(f.value)))
	}
	if f.isMissing {
		compares = append(compares, client.Missing(key))
	}
	if in.hasFlag("guard") {
		guardKey, token, err := jsonform.ParseGuard(f.guard)
		if err != nil {
			return nil, newUsageError("--guard %v", err)
		}
		compares = append(compares, client.CreateIndex(guardKey).Equal(token))
	}
	return compares, nil
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY [VALUE]",
		Short: "Set a key",
		Long:  "Set a key. Without VALUE, or with \"-\", the value is all of standard input.",
		Example: `  peerlog put truck/7/route 'north loop'
  peerlog put truck/7/map < map.bin
  peerlog put truck/7/position 48.85,2.35 --ttl 5m
  peerlog put job/42/owner truck-7 --if-missing
  peerlog put truck/7/route 'south loop' --if-mod-index 18 --request-id reroute-7`,
		Args: requireArguments("KEY", "[VALUE]"),
	}
	var lease client.LeaseID
	conditions := addConditionFlags(command)
	command.Flags().BoolVar(&conditions.isMissing, "if-missing", false, "only if KEY does not exist")
	command.Flags().Func("lease", "delete the key when the lease with this `ID` ends", func(text string) error { return lease.UnmarshalText([]byte(text)) })
	keepsLease := command.Flags().Bool("keep-lease", false, "leave KEY attached to its lease; KEY must exist")
	ttl := command.Flags().Duration("ttl", 0, "delete the key after this `duration`, unless a later write replaces it")
	isQueued := addQueueFlag(command)
	for _, name := range []string{"lease", "keep-lease", "queue"} {
		command.MarkFlagsMutuallyExclusive("ttl", name)
	}
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		leaseOption := client.WithLease(lease)
		if *keepsLease && in.hasFlag("lease") {
			return newUsageError("--keep-lease and --lease exclude each other")
		} else if *keepsLease {
			leaseOption = client.KeepLease()
		}
		if in.hasFlag("ttl") {
			leaseOption = client.WithTTL(*ttl)
		}
		if *isQueued {
			return in.queueValueWrite(ctx, "KEY", conditions, arguments, func(value []byte) client.Op {
				if *keepsLease {
					return client.OpPut(arguments[0], value).KeepLease()
				}
				return client.OpPut(arguments[0], value).WithLease(lease)
			})
		}
		return runValueWrite(in, "KEY", conditions, arguments, func(value []byte, condition client.WriteOption, id client.RequestID) (uint64, error) {
			return in.client.Put(ctx, arguments[0], value, condition, leaseOption, id,
				client.ReportReplay(in.isReplay))
		})
	})
}

// readValueWrite returns the compares and the value of a put or an append.
func readValueWrite(
	in *invocation, keyName string, conditions *conditionFlags, arguments []string,
) (compares []client.Compare, value []byte, err error) {
	if arguments[0] == "" {
		return nil, nil, newUsageError("%s is empty", keyName)
	}
	if compares, err = conditions.listCompares(in, arguments[0]); err == nil {
		value, err = in.readValue(arguments[1:])
	}
	return compares, value, err
}

// runValueWrite runs a put or an append, whose arguments are a key and an optional value.
func runValueWrite(
	in *invocation, keyName string, conditions *conditionFlags, arguments []string,
	write func([]byte, client.WriteOption, client.RequestID) (uint64, error),
) error {
	compares, value, err := readValueWrite(in, keyName, conditions, arguments)
	if err != nil {
		return err
	}
	return in.runWrite(func(id client.RequestID) error {
		logIndex, err := write(value, client.If(compares...), id)
		if err == nil {
			printed := writeJSON{LogIndex: logIndex, RequestID: string(id), IsReplay: in.hasReplayed()}
			in.printResult(printed, "committed at log index %d", logIndex)
		}
		return markMissingLease(err)
	})
}

func newDelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "del KEY",
		Short: "Delete a key or a range of keys",
		Long: `Delete a key or a range of keys. The exit code is 3 if a single key does not exist.

A range that is too large for one write is deleted in steps, which readers can see.
With --request-id it is refused instead.`,
		Example: `  peerlog del truck/7/route
  peerlog del --prefix truck/7/`,
		Args: requireArguments("KEY"),
	}
	selection, conditions := addRangeFlags(command), addConditionFlags(command)
	allowsAll := command.Flags().Bool("all", false, "allow an empty KEY with --prefix or --end")
	isQueued := addQueueFlag(command)
	return bindClient(command, writeFlags, func(ctx context.Context, in *invocation, arguments []string) error {
		keys, err := selection.getRange(arguments[0])
		switch {
		case err != nil:
			return err
		case arguments[0] == "" && !*allowsAll: // an unset shell variable must not empty the store
			return newUsageError("an empty KEY deletes from the first key of the store on; pass --all to confirm")
		case !selection.isSingleKey() && (in.hasFlag("if-mod-index") || in.hasFlag("if-value")):
			return newUsageError("--if-mod-index and --if-value need a single key")
		}
		compares, err := conditions.listCompares(in, arguments[0])
		if err != nil {
			return err
		}
		if *isQueued {
			return in.queueTxn(ctx, client.Txn{If: compares, Then: []client.Op{client.OpDeleteRange(keys)}})
		}
		allowsSteps := !selection.isSingleKey() && in.requestID == ""
		return in.runWrite(func(id client.RequestID) error {
			result, err := in.client.DeleteRange(ctx, keys, client.If(compares...), id, client.ReportReplay(in.isReplay))
			firstIndex := result.LogIndex
			if allowsSteps && errors.Is(err, client.ErrTooLarge) {
				in.command.PrintErrln("peerlog: the range is too large for one write; deleting it in steps")
				in.requestID, id = "", "" // that ID stands for the refusal
				var steps client.StepwiseDeleteResult
				steps, err = in.client.DeleteInSteps(ctx, keys, compares...)
				result, firstIndex = steps.DeleteResult, steps.FirstLogIndex
			}
			if err != nil {
				return err
			}
			printed := writeJSON{
				LogIndex: result.LogIndex, Deleted: &result.Count, RequestID: string(id), IsReplay: in.hasReplayed(),
			}
			indexes := fmt.Sprint("index ", result.LogIndex)
			if result.Count > 0 && !selection.isSingleKey() {
				printed.FirstLogIndex = firstIndex
			}
			if result.Count > 0 && firstIndex != result.LogIndex {
				indexes = fmt.Sprintf("indexes %d to %d", firstIndex, result.LogIndex)
			}
			in.printResult(printed, "deleted %d at log %s", result.Count, indexes)
			if result.Count == 0 && selection.isSingleKey() {
				return fmt.Errorf("%w: %q", client.ErrKeyNotFound, arguments[0])
			}
			return nil
		})
	})
}
