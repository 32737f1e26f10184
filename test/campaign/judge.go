package campaign

import (
	"bufio"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"twindisk/internal/daemon/config"
	"twindisk/internal/tools/cluster"
	"twindisk/test/history"
)

// Dump holds the decoded images of one node.
type Dump struct {
	Node   string
	Images map[string]history.Image
}

// WriteDump decodes the images of the volumes vm00, vm01, and so on, of the node with the
// configuration at configPath. The node must be stopped or idle.
func WriteDump(configPath string, volumeCount int, outputPath string) error {
	settings, err := config.LoadNode(configPath)
	if err != nil {
		return err
	}
	dump := Dump{Node: settings.Node.String(), Images: map[string]history.Image{}}
	for index := range volumeCount {
		volume := cluster.FormatVolumeName(index)
		if dump.Images[volume], err = history.ReadImage(settings.ImagePath(volume), volume); err != nil {
			return err
		}
	}
	file, err := os.Create(outputPath)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(dump), file.Close())
}

func readDump(path string, volumes []string) (dump Dump, err error) {
	file, err := os.Open(path)
	if err != nil {
		return dump, err
	}
	defer file.Close()
	if err := gob.NewDecoder(bufio.NewReader(file)).Decode(&dump); err != nil {
		return dump, fmt.Errorf("read %s: %w", path, err)
	}
	for _, volume := range volumes {
		if _, ok := dump.Images[volume]; !ok {
			return dump, fmt.Errorf("%s lacks volume %s", path, volume)
		}
	}
	return dump, nil
}

// CrashDump is the dump of a node that was in sync when it lost power at Time, taken before
// it started again.
type CrashDump struct {
	Path string
	Time time.Time
}

// JudgeOptions holds what is known only after Drive has ended.
type JudgeOptions struct {
	Directory string
	// Tolerance bounds the error of every time given here, on the clock of Drive's machine.
	Tolerance time.Duration
	// FinalDumps is empty, or holds the paths of both nodes' dumps, taken in sync after Drive.
	FinalDumps []string
	CrashDumps []CrashDump
}

// Judge returns the violations in the record that Drive left, and in the dumps.
func Judge(options JudgeOptions) ([]history.Violation, error) {
	var result DriveResult
	encoded, err := os.ReadFile(getResultPath(options.Directory))
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	if err != nil {
		return nil, err
	}
	violations := result.Violations
	if result.Error != "" || result.Counts.Writes == 0 {
		violations = append(violations, history.Violation{Rule: "unavailable", Volume: "the pair",
			Detail: fmt.Sprintf("%d writes were acknowledged; final read: %q", result.Counts.Writes, result.Error)})
	}
	for _, crash := range options.CrashDumps {
		dump, err := readDump(crash.Path, result.Volumes)
		if err != nil {
			return nil, err
		}
		from, until := crash.Time.Add(-options.Tolerance), crash.Time.Add(options.Tolerance)
		findings, err := replayVolumes(options.Directory, result.Volumes, from, until, func(volume string, checker *history.Checker) {
			checker.CheckImage(dump.Node, dump.Images[volume], history.ImageOptions{})
		})
		if err != nil {
			return nil, err
		}
		violations = append(violations, findings...)
	}
	if len(options.FinalDumps) == 0 {
		return violations, nil
	}
	findings, err := checkFinalDumps(options, result.Volumes)
	return append(violations, findings...), err
}

func checkFinalDumps(options JudgeOptions, volumes []string) ([]history.Violation, error) {
	dumps := map[string]Dump{}
	for _, path := range options.FinalDumps {
		dump, err := readDump(path, volumes)
		if err != nil {
			return nil, err
		}
		dumps[dump.Node] = dump
	}
	if len(dumps) != 2 || len(options.FinalDumps) != 2 {
		return nil, fmt.Errorf("expected one final dump of each node, got %q", options.FinalDumps)
	}
	end := time.Now().AddDate(100, 0, 0)
	return replayVolumes(options.Directory, volumes, end, end, func(volume string, checker *history.Checker) {
		for node, dump := range dumps {
			checker.CheckImage(node, dump.Images[volume], history.ImageOptions{})
		}
		checker.CompareImages(dumps["a"].Images[volume], dumps["b"].Images[volume], nil)
	})
}

func replayVolumes(directory string, volumes []string, retainFrom, until time.Time, check func(string, *history.Checker)) ([]history.Violation, error) {
	replayed := &load{volumes: make([]volumeLoad, len(volumes))}
	var group errgroup.Group
	for index, volume := range volumes {
		group.Go(func() (err error) {
			if replayed.volumes[index].checker, err = history.Replay(GetLogPath(directory, volume), volume, retainFrom, until); err == nil {
				check(volume, replayed.volumes[index].checker)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return replayed.listViolations(), nil
}
