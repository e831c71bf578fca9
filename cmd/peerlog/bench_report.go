package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/base/stage"
	"github.com/delvane/peerlog/internal/tools/bench"
	"github.com/delvane/peerlog/internal/tools/sitebench"
)

func newBenchReportCommand() *cobra.Command {
	var isJSON bool
	var plotDirectory string
	command := &cobra.Command{
		Use:   "report DIR",
		Short: "Merge the records that \"bench host\" wrote on each machine",
		Long: `Merge the records that "bench host" wrote on each machine, from DIR and below it.

The exit code is 1 if a record is missing, an operation failed, an answer was wrong or a node crashed.`,
		Example: "  peerlog bench report records --plots plots",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			reports, err := sitebench.LoadReports(arguments[0])
			failures := []error{err}
			for _, report := range reports {
				if isJSON {
					failures = append(failures, json.NewEncoder(command.OutOrStdout()).Encode(report))
				} else {
					failures = append(failures, printBenchReport(command.OutOrStdout(), report))
				}
				if plotDirectory != "" {
					path := filepath.Join(plotDirectory, fmt.Sprintf("%d.%s.svg", report.Seed, filepath.Base(report.Name)))
					failures = append(failures, os.MkdirAll(plotDirectory, 0o755), os.WriteFile(path, report.RenderPlot(), 0o644))
				}
				for _, problem := range report.Problems {
					failures = append(failures, fmt.Errorf("phase %s: %s", report.Name, problem))
				}
			}
			return errors.Join(failures...)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print one line of JSON for each phase, with every node and every second")
	command.Flags().StringVar(&plotDirectory, "plots", "", "write an SVG plot of each phase to `DIR`")
	return command
}

func printBenchReport(output io.Writer, report *sitebench.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "== %s (seed %d): %.0f of %d writes/s for %s on %d hosts, leader %s, %d elections, %d errors, %d violations\n",
		report.Name, report.Seed, report.WritesPerSecond, report.Rate, report.Duration, report.HostCount, report.Leader,
		report.ElectionCount, report.ErrorCount, report.ViolationCount)
	fmt.Fprintln(table, "\nSITE (ms)\tFLOOR\tP50\tP99\tP99.9\tLONGEST GAP\tREAD P50\tREAD P99"+
		"\tECHO P50\tECHO P99\tECHO P99.9\tECHO MAX")
	for _, site := range report.Sites {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\n",
			site.Site, site.FloorMillis, site.Writes.P50Millis, site.Writes.P99Millis, site.Writes.P999Millis,
			site.LongestGapMillis, site.ReadP50Millis, site.ReadP99Millis,
			site.Network.P50Millis, site.Network.P99Millis, site.Network.P999Millis, site.Network.MaxMillis)
	}
	printClientStages(table, report)
	printVoterStages(table, report)
	fmt.Fprintln(table, "\nROLE\tNODES\tCORES (MAX)\tMB (MAX)\tMBIT/S OUT (MAX)")
	for _, role := range report.Roles {
		mean, peak := role.MeanUsage, role.MaxUsage
		fmt.Fprintf(table, "%s\t%d\t%.3f (%.3f)\t%.0f (%.0f)\t%.1f (%.1f)\n", role.Role, role.NodeCount,
			mean.Cores, peak.Cores, mean.ResidentMB, peak.ResidentMB, mean.EgressMbitPerSecond, peak.EgressMbitPerSecond)
	}
	fmt.Fprintln(table)
	for _, role := range report.Roles {
		if role.Lag != nil {
			fmt.Fprintf(table, "Lag of each %s while online: %s\n", role.Role, role.Lag)
		}
	}
	printTrucks(table, report.Trucks)
	printThroughputs(table, report)
	if report.SeenResume.Count+report.SilentResume.Count > 0 {
		fmt.Fprintln(table, "\nADDRESS CHANGE\tCOUNT\tRESUME P50 MS\tP99\tMAX")
		printResume := func(kind string, delays sitebench.Summary) {
			fmt.Fprintf(table, "%s\t%d\t%.0f\t%.0f\t%.0f\n", kind, delays.Count, delays.P50Millis, delays.P99Millis, delays.MaxMillis)
		}
		printResume("seen", report.SeenResume)
		printResume("silent", report.SilentResume)
		printResume("seen, relay-only", report.RelayedSeenResume)
		printResume("silent, relay-only", report.RelayedSilentResume)
	}
	if len(report.Events) > 0 {
		fmt.Fprintln(table, "\nFAULT\tAT\tGAP MS\tENDED AFTER S")
	}
	for _, event := range report.Events {
		fmt.Fprintf(table, "%s %s\t%s\t%.0f\t%.1f\n", event.Kind, event.Target, event.Start, event.AckGapMillis, (event.End - event.Start).Seconds())
	}
	fmt.Fprintln(table)
	return table.Flush()
}

func formatPercentiles(summary sitebench.Summary) string {
	if summary.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f/%.1f", summary.P50Millis, summary.P99Millis)
}

// printStageRow prints cells and then the stages with names. With nil stages it prints the names, as a heading.
func printStageRow[Name ~string](table io.Writer, names []Name, stages map[string]sitebench.Summary, cells ...string) {
	for _, name := range names {
		if stages == nil {
			cells = append(cells, strings.ToUpper(string(name)))
		} else {
			cells = append(cells, formatPercentiles(stages[string(name)]))
		}
	}
	fmt.Fprintln(table, strings.Join(cells, "\t"))
}

func printClientStages(table io.Writer, report *sitebench.Report) {
	printStageRow(table, bench.StageNames[:], nil, "\nSITE (P50/P99 ms)", "STEAL", "WRITE", "WRITE ECHO")
	for _, site := range report.Sites {
		printStageRow(table, bench.StageNames[:], site.Stages, site.Site, fmt.Sprintf("%.0f%%", site.StealPercent),
			formatPercentiles(site.Writes), formatPercentiles(site.WriteEcho))
	}
}

func printVoterStages(table io.Writer, report *sitebench.Report) {
	printStageRow(table, stage.Names, nil, "\nVOTER (P50/P99 ms)", "STEAL")
	for _, n := range report.Nodes {
		if n.Role == "leader" || n.Role == "voter" {
			printStageRow(table, stage.Names, n.Stages, n.Name, fmt.Sprintf("%.0f%%", report.Hosts[n.Host].StealPercent))
		}
	}
}

func printThroughputs(output io.Writer, report *sitebench.Report) {
	var rates []float64
	for _, throughput := range report.Throughputs {
		rates = append(rates, throughput.MbitPerSecond)
	}
	slices.Sort(rates)
	if len(rates) > 0 {
		fmt.Fprintf(output, "Plain TCP to %d hosts, in Mbit/s: lowest %.0f, median %.0f, highest %.0f\n",
			len(rates), rates[0], rates[len(rates)/2], rates[len(rates)-1])
	}
	if report.Divisor > 1 {
		fmt.Fprintf(output, "The plan's links and write rate were divided by %d\n", report.Divisor)
	}
}

func printTrucks(output io.Writer, trucks *sitebench.TrucksReport) {
	if trucks == nil {
		return
	}
	fmt.Fprintf(output, "Lag of each truck while online: %s\n", trucks.Lag)
	fmt.Fprintf(output, "%d trucks on %.1f cores with %.0f MB: lag p50/p99 %s ms, own writes %s ms, %d of %d failed\n",
		len(trucks.Trucks), trucks.Usage.Cores, trucks.Usage.ResidentMB, formatPercentiles(trucks.AllLags),
		formatPercentiles(trucks.Writes), trucks.FailedWriteCount, trucks.Writes.Count+trucks.FailedWriteCount)
	fmt.Fprintf(output, "Trucks made %d handshakes and %d subscriptions, and ended on: %v\n",
		trucks.HandshakeCount, trucks.SubscriptionCount, trucks.UpstreamCounts)
	for _, recovery := range trucks.Recoveries {
		fmt.Fprintf(output, "After the faults at %s, %d trucks were current in %s ms (p50/p99), the last in %.0f ms; "+
			"%d never\n", recovery.Start, recovery.Delays.Count, formatPercentiles(recovery.Delays),
			recovery.Delays.MaxMillis, recovery.MissedCount)
	}
}
