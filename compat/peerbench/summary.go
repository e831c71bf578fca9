package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
)

// summary holds one system's results, one per round.
type summary struct {
	system string
	fixed  []result
	// maximum omits a round in which no window met the latency limit.
	maximum []result
}

func printSummaries(output io.Writer, summaries []*summary) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "system\tload\trounds\tputs/s\tp50 ms\tp99 ms\tleader CPU us\tall CPU us")
	for _, s := range summaries {
		printRow(table, s.system, "maximum", s.maximum)
	}
	for _, s := range summaries {
		printRow(table, s.system, fmt.Sprint(*fixedRate, "/s"), s.fixed)
	}
	return table.Flush()
}

// printRow prints the median and the range of each column.
func printRow(table io.Writer, system, load string, results []result) {
	fmt.Fprintf(table, "%s\t%s\t%d", system, load, len(results))
	defer fmt.Fprintln(table)
	if len(results) == 0 {
		return
	}
	var columns [5][]float64
	for _, r := range results {
		for index, value := range [...]float64{r.Rate, r.P50Millis, r.P99Millis, r.LeaderCPUMicros, r.ServerCPUMicros} {
			columns[index] = append(columns[index], value)
		}
	}
	for index, values := range columns {
		slices.Sort(values)
		precision := min(index, 1)
		fmt.Fprintf(table, "\t%.*f", precision, values[len(values)/2])
		if len(values) > 1 {
			fmt.Fprintf(table, " (%.*f-%.*f)", precision, values[0], precision, values[len(values)-1])
		}
	}
}
