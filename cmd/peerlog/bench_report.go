package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/delvane/peerlog/internal/sitebench"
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
	fmt.Fprintln(table, "\nSITE (ms)\tFLOOR\tP50\tP99\tP99.9\tLONGEST GAP\tREAD P99\tECHO P50\tECHO P99\tECHO P99.9\tECHO MAX")
	for _, site := range report.Sites {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\n", site.Site, site.FloorMillis,
			site.Writes.P50Millis, site.Writes.P99Millis, site.Writes.P999Millis, site.LongestGapMillis, site.ReadP99Millis,
			site.Network.P50Millis, site.Network.P99Millis, site.Network.P999Millis, site.Network.MaxMillis)
	}
	fmt.Fprintln(table, "\nROLE\tNODES\tCORES (MAX)\tMB (MAX)\tMBIT/S OUT (MAX)\tLAG P99 MS (WORST)\tCONNECTED\tSATURATED")
	for _, role := range report.Roles {
		mean, peak := role.MeanUsage, role.MaxUsage
		fmt.Fprintf(table, "%s\t%d\t%.3f (%.3f)\t%.0f (%.0f)\t%.1f (%.1f)\t", role.Role, role.NodeCount,
			mean.Cores, peak.Cores, mean.ResidentMB, peak.ResidentMB, mean.EgressMbitPerSecond, peak.EgressMbitPerSecond)
		if role.WorstNode == "" {
			fmt.Fprintf(table, "-\t-\t%d\n", role.SaturatedCount)
			continue
		}
		fmt.Fprintf(table, "%.0f (%.0f, %s)\t%.0f%%\t%d\n", role.MedianLagMillis, role.WorstLagMillis, role.WorstNode, role.ConnectedPercent, role.SaturatedCount)
	}
	if report.SeenResume.Count+report.SilentResume.Count > 0 {
		fmt.Fprintln(table, "\nADDRESS CHANGE\tCOUNT\tRESUME P50 MS\tP99\tMAX")
		printResume := func(kind string, delays sitebench.Summary) {
			fmt.Fprintf(table, "%s\t%d\t%.0f\t%.0f\t%.0f\n", kind, delays.Count, delays.P50Millis, delays.P99Millis, delays.MaxMillis)
		}
		printResume("seen", report.SeenResume)
		printResume("silent", report.SilentResume)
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
