package guest

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	nodeconfig "twindisk/internal/daemon/config"
	"twindisk/internal/tools/guest/client"
	"twindisk/internal/tools/guest/content"
	"twindisk/internal/tools/guest/workload"
)

// ErrCheckFailed is the command's error after a run with a failed request or a wrong read.
var ErrCheckFailed = errors.New("the run failed its checks")

// commandLine holds the flags.
type commandLine struct {
	config          config
	serverPIDs      []string
	jsonPath        string
	patternPath     string
	isJSON, isQuiet bool
}

// NewCommand returns the command, named "guest" for use as a subcommand. With --processes,
// it starts the running executable again with the same arguments.
func NewCommand() *cobra.Command {
	line := &commandLine{}
	command := &cobra.Command{
		Use:   "guest",
		Short: "Simulate virtual machines: generate block load, check reads and measure latency",
		Long: "Simulate one virtual machine on each of the volumes vm00, vm01 and so on.\n" +
			"The run OVERWRITES data all over those volumes.",
		Example:      "  twindisk-guest --node-dir DIR/pair0/a --profile peak --duration 60s",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE:         line.run,
	}
	c, flags := &line.config, command.Flags()
	flags.SortFlags = false
	flags.StringVar(&c.NodeDirectory, "node-dir", "", "directory of the twindisk node, with nbd.sock and vhost/")
	flags.StringVar(&c.SocketPath, "socket", "", "socket of any other server, or FILE[,FILE] for --protocol files; {volume} stands for the volume name")
	flags.StringVar((*string)(&c.Protocol), "protocol", string(client.VhostUser), "vhost-user, nbd, or files for direct I/O without a server")
	flags.BoolVar(&c.Client.DurableWrites, "dsync", false, "with --protocol files, make each write durable")
	flags.StringVar(&c.FailoverDirectory, "failover-dir", "", "directory of the other node, on which guests restart; implies --reconnect")
	flags.BoolVar(&c.Reconnect, "reconnect", false, "reconnect to a node that restarts")
	flags.DurationVar(&c.StallTimeout, "stall-timeout", time.Minute, "fail a guest after this time without a successful request")

	flags.StringVar(&c.Workload.Profile, "profile", "peak", strings.Join(workload.Profiles, ", "))
	flags.IntVar(&c.Workload.VolumeCount, "volumes", 40, "number of volumes")
	flags.Float64Var(&c.Workload.WriteRate, "rate", 0, "open-loop writes per second over all volumes; reads and flushes scale with it (default 20000)")
	flags.Var((*nodeconfig.Size)(&c.Workload.BlockSize), "block-size",
		"request length, such as 128KiB (default: the profile's)")
	flags.IntVar(&c.Workload.Depth, "depth", 0, "outstanding writes over all closed-loop guests (default: the profile's)")
	c.Workload.TouchedBytes = 4 << 30
	flags.Var((*nodeconfig.Size)(&c.Workload.TouchedBytes), "touched", "distinct bytes over all volumes")
	flags.Uint64Var(&c.Workload.Seed, "seed", 1, "seed of arrivals, offsets and lengths")
	flags.DurationVar(&c.Duration, "duration", 10*time.Second, "measured time")
	flags.DurationVar(&c.Warmup, "warmup", 2*time.Second, "load before the measured time")
	flags.BoolVar(&c.Prefill, "prefill", false, "write the whole touched set first")
	flags.BoolVar(&c.ReadBack, "read-back", true, "read and check everything that was written at the end")
	flags.BoolVar(&c.Mutate, "mutate", true, "change buffers while their writes are in flight (vhost-user only)")
	flags.BoolVar(&c.Tolerance.AnyInitialData, "any-initial-data", false, "accept any content in sectors that this run has not written")
	flags.StringVar(&line.patternPath, "pattern", "", "file of which every volume consists of repetitions; writes keep that content, and the touched set needs no memory")
	flags.BoolVar(&c.Tolerance.TornSectors, "allow-torn-sectors", false, "accept a sector that mixes concurrent writes, as QEMU may return")

	flags.IntVar(&c.ProcessCount, "processes", 1, "number of guest processes")
	flags.IntVar(&c.ThreadCount, "threads", 0, "event loops in each process (default: up to 4 in all, by CPU count)")
	flags.StringVar(&c.Wait, "wait", waitAuto, "spin for precise timing, sleep to save CPU, or auto by CPU count")
	flags.IntVar(&c.Client.QueueCount, "queues", 1, "virtqueues for each volume")
	flags.IntVar(&c.Client.QueueSize, "queue-size", 256, "descriptors in each virtqueue")

	flags.StringArrayVar(&line.serverPIDs, "server-pid", nil, "[NAME=]PID[,PID...] whose cores and memory to report; repeatable")
	flags.StringVar(&c.RecordPath, "record", "", "file that receives each request and reply as a line of JSON")
	flags.DurationVar(&c.SlowThreshold, "slow-threshold", 0, "list the requests that take longer than this in the JSON result")
	flags.BoolVar(&line.isJSON, "json", false, "print the result as JSON")
	flags.StringVar(&line.jsonPath, "json-file", "", "file that also receives the result as JSON")
	flags.BoolVar(&line.isQuiet, "quiet", false, "print no progress")
	return command
}

func (l *commandLine) run(command *cobra.Command, _ []string) error {
	if os.Getenv(workerVariable) != "" {
		return serveWorker(os.Stdin, os.Stdout)
	}
	runner, err := l.createCoordinator(command.ErrOrStderr())
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	result, err := runner.run(ctx)
	if err != nil {
		return err
	}
	if err := l.writeResult(command.OutOrStdout(), result); err != nil {
		return err
	}
	if result.Errors+result.Mismatches > 0 {
		return fmt.Errorf("%w: %d errors and %d mismatches", ErrCheckFailed, result.Errors, result.Mismatches)
	}
	return nil
}

func (l *commandLine) createCoordinator(progress io.Writer) (*coordinator, error) {
	if l.patternPath != "" {
		pattern, err := content.LoadPattern(l.patternPath)
		if err != nil {
			return nil, err
		}
		l.config.Pattern = pattern
	}
	if err := l.config.resolve(); err != nil {
		return nil, err
	}
	l.config.RunID = rand.Uint32()
	if l.isQuiet {
		progress = io.Discard
	}
	runner := &coordinator{config: &l.config, progress: progressPrinter{output: progress}}
	for _, text := range l.serverPIDs {
		server, err := parseServerGroup(text)
		if err != nil {
			return nil, err
		}
		runner.servers = append(runner.servers, server)
	}
	if l.config.RecordPath != "" {
		return runner, os.WriteFile(l.config.RecordPath, nil, 0o600)
	}
	return runner, nil
}

func (l *commandLine) writeResult(output io.Writer, result *Result) error {
	encoded, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	encoded = append(encoded, '\n')
	if l.isJSON {
		_, err = output.Write(encoded)
	} else {
		_, err = io.WriteString(output, result.FormatText())
	}
	if l.jsonPath != "" {
		err = errors.Join(err, os.WriteFile(l.jsonPath, encoded, 0o600))
	}
	return err
}
