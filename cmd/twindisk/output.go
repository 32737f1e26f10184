package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
)

func isJSON(cmd *cobra.Command) bool {
	enabled, _ := cmd.Flags().GetBool("json")
	return enabled
}

func printJSON(cmd *cobra.Command, value any) error {
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

func printJSONError(output io.Writer, err error) error {
	fields := map[string]string{"error": err.Error()}
	if code, hasCode := admin.GetErrorCode(err); hasCode {
		fields["code"] = string(code)
	}
	return json.NewEncoder(output).Encode(fields)
}

// printResult prints value with --json, and otherwise the formatted line.
func printResult(cmd *cobra.Command, value any, format string, arguments ...any) error {
	if isJSON(cmd) {
		return printJSON(cmd, value)
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", arguments...)
	return err
}

// replaceNil makes an empty list encode as [] instead of null.
func replaceNil[Element any](list []Element) []Element {
	if list == nil {
		return []Element{}
	}
	return list
}

func newTableWriter(cmd *cobra.Command) *tabwriter.Writer {
	return tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
}

// printTable prints value with --json, and otherwise header and a line for each row. Tabs separate the header's cells.
func printTable[Row any](cmd *cobra.Command, value any, header string, rows []Row, listCells func(Row) []any) error {
	if isJSON(cmd) {
		return printJSON(cmd, value)
	}
	table, format := newTableWriter(cmd), strings.Repeat("%v\t", strings.Count(header, "\t"))+"%v\n"
	fmt.Fprintln(table, header)
	for _, row := range rows {
		fmt.Fprintf(table, format, listCells(row)...)
	}
	return table.Flush()
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(max(0, count))) }

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
}

func formatFlag(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

func formatNode(node *block.NodeID, textForNil string) string {
	if node == nil {
		return textForNil
	}
	return node.String()
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// getProgressWriter returns standard error if it is a terminal, and otherwise io.Discard.
func getProgressWriter(cmd *cobra.Command) io.Writer {
	if isTerminal(cmd.ErrOrStderr()) {
		return cmd.ErrOrStderr()
	}
	return io.Discard
}

// progressBar appears with its first update, and only on a terminal.
type progressBar struct {
	writer      io.Writer
	description string
	bar         *progressbar.ProgressBar
	// lineWriter, if not nil, receives a line for each tenth instead of the bar.
	lineWriter    io.Writer
	printedTenths int64
}

func newProgressBar(cmd *cobra.Command, description string) *progressBar {
	return &progressBar{writer: getProgressWriter(cmd), description: description}
}

// newLoggedProgressBar is newProgressBar for a step whose progress also belongs in the log of a script, unless that uses --json.
func newLoggedProgressBar(cmd *cobra.Command, description string) *progressBar {
	bar := newProgressBar(cmd, description)
	if !isTerminal(cmd.ErrOrStderr()) && !isJSON(cmd) {
		bar.lineWriter = cmd.ErrOrStderr()
	}
	return bar
}

func (p *progressBar) update(progress admin.Progress) {
	if progress.Total <= 0 {
		return
	}
	if p.lineWriter != nil {
		if tenths := 10 * progress.Done / progress.Total; tenths > p.printedTenths {
			p.printedTenths = tenths
			fmt.Fprintf(p.lineWriter, "%s: %d%% of %s\n", p.description, 10*tenths, formatBytes(progress.Total))
		}
		return
	}
	if p.bar == nil {
		p.bar = progressbar.NewOptions64(progress.Total, progressbar.OptionSetWriter(p.writer), progressbar.OptionSetDescription(p.description),
			progressbar.OptionShowBytes(true), progressbar.OptionUseIECUnits(true), progressbar.OptionShowCount(),
			progressbar.OptionFullWidth(), progressbar.OptionClearOnFinish())
	}
	p.bar.ChangeMax64(progress.Total)
	_ = p.bar.Set64(min(progress.Done, progress.Total)) // A failure to draw must not stop the operation.
}

func (p *progressBar) clear() {
	if p.bar != nil {
		_ = p.bar.Clear()
	}
}
