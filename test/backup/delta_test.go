package backup_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/internal/control/admin"
	"twindisk/test/pairtest"
)

// changeVolume runs qemu-io's commands on vm00.
func (f fixture) changeVolume(commands ...string) {
	arguments := []string{"-f", "raw", "-d", "unmap", f.formatURI("vm00")}
	for _, command := range commands {
		arguments = append(arguments, "-c", command)
	}
	f.runTool("qemu-io", arguments...)
}

// readMap returns the offset, the length and the flags of each extent that nbdinfo lists, in units of block.ExtentSize.
func (f fixture) readMap(uri, context string) (extents [][3]int64) {
	var listed []struct{ Offset, Length, Type int64 }
	require.NoError(f.t, json.Unmarshal(f.runTool("nbdinfo", "--json", "--map="+context, uri), &listed))
	for _, extent := range listed {
		require.Zero(f.t, extent.Offset%block.ExtentSize)
		extents = append(
			extents,
			[3]int64{extent.Offset / block.ExtentSize, extent.Length / block.ExtentSize, extent.Type},
		)
	}
	return extents
}

func TestExportsDescribeChangedExtents(t *testing.T) {
	f := startFixture(t, 2, volumeSize)
	f.fillVolume("vm00", 1)
	f.createSnapshot("vm00", "vm01", "monday", "--track")
	f.changeVolume("write 68k 512", "discard 4M 128k", "write -z -u 5M 4k", "write 16380k 4k")
	uri := f.createSnapshot("vm00", "tuesday", "--track")[0]
	f.changeVolume("write 1M 4k", "discard 64k 64k")

	deltaURI := f.formatURI("vm00@tuesday:since=monday")
	require.Equal(
		t,
		[][3]int64{{0, 1, 1}, {1, 1, 0}, {2, 62, 1}, {64, 2, 3}, {66, 14, 1}, {80, 1, 0}, {81, 174, 1}, {255, 1, 0}},
		f.readMap(deltaURI, "base:allocation"),
	)
	require.Equal(
		t,
		[][3]int64{{0, 1, 0}, {1, 1, 1}, {2, 62, 0}, {64, 2, 1}, {66, 14, 0}, {80, 1, 1}, {81, 174, 0}, {255, 1, 1}},
		f.readMap(uri, "qemu:dirty-bitmap:monday"),
	)
	require.Regexp(t, `contexts:\s+base:allocation\s+qemu:dirty-bitmap:monday\s+is_`, string(f.runTool("nbdinfo", uri)))
	// QEMU shows a dirty extent as one without data.
	options := "driver=nbd,server.type=unix,server.path=" + f.GetPath(
		nodeA,
		"nbd.sock",
	) + ",export=vm00@tuesday,x-dirty-bitmap=qemu:dirty-bitmap:monday"
	require.Equal(
		t,
		4,
		strings.Count(string(f.runTool("qemu-img", "map", "--output=json", "--image-opts", options)), `"data": false`),
	)
	script := fmt.Sprintf(
		`h.add_meta_context("qemu:dirty-bitmap:monday"); h.add_meta_context("base:allocation"); h.connect_uri(%q)
h.block_status(3 << 16, 0, lambda context, offset, entries, error: print(context, entries))`,
		f.formatURI("vm00@tuesday:since=monday~"+f.GetStatus(nodeA).Snapshots[1].ID),
	)
	require.Equal(
		t,
		"base:allocation [65536, 1, 65536, 0, 65536, 1]\nqemu:dirty-bitmap:monday [65536, 0, 65536, 1, 65536, 0]\n",
		string(f.runTool("/usr/bin/python3", "-m", "nbd", "-c", script)),
	)
	f.runTool("qemu-img", "compare", "-f", "raw", "-F", "raw", uri, f.copyFully(deltaURI))

	for _, since := range []string{"tuesday", "sunday", ""} {
		f.requireToolFails("make a full backup", "qemu-img", "info", f.formatURI("vm00@tuesday:since="+since))
	}
	require.Regexp(t, `^VOLUME.*\nvm00 +monday .* 384 KiB\nvm00 +tuesday .* 128 KiB\nvm01 +monday .* 0 B\n$`,
		string(f.RunCommand(nodeA, 0, "volume", "bitmap", "list")))
	f.RunCommand(nodeB, 2, "volume", "bitmap", "list")

	// A refused creation keeps the bitmap that has its name, and leaves no other.
	f.RunCommand(nodeA, 0, "volume", "snapshot", "delete", "vm00", "tuesday")
	f.RunCommand(nodeA, 2, "volume", "snapshot", "create", "vm01", "vm00", "tuesday", "--track")
	require.Equal(
		t,
		"Deleted bitmap tuesday of 1 of 2 volumes.\n",
		string(f.RunCommand(nodeA, 0, "volume", "bitmap", "delete", "vm00", "vm01", "tuesday")),
	)
	f.RunCommand(nodeA, 2, "volume", "bitmap", "delete", "vm02", "monday")
}

// copyFully returns the path of a raw copy that ignores the block status.
func (f fixture) copyFully(uri string) string {
	path := filepath.Join(f.t.TempDir(), "copy.raw")
	f.runTool("nbdcopy", "--no-extents", uri, path)
	return path
}

func TestQEMUWritesRightIncrements(t *testing.T) {
	f := startFixture(t, 1, volumeSize)
	f.fillVolume("vm00", 1)
	random, directory, size := rand.New(rand.NewPCG(1, 2)), t.TempDir(), int64(volumeSize)
	getPath := func(day int) string { return filepath.Join(directory, fmt.Sprint(day, ".qcow2")) }
	f.runTool(
		"qemu-img",
		"convert",
		"-f",
		"raw",
		"-O",
		"qcow2",
		f.createSnapshot("vm00", "0", "--track")[0],
		getPath(0),
	)
	for day := 1; day <= 4; day++ {
		var commands []string
		for range 12 {
			verb := []string{fmt.Sprint("write -P ", 1+random.IntN(255)), "write -z", "write -z -u"}[random.IntN(3)]
			commands = append(
				commands,
				fmt.Sprintf("%s %d %d", verb, random.Int64N(size/512-400)*512, (1+random.IntN(400))*512),
			)
		}
		f.changeVolume(commands...)
		switch day {
		case 2:
			size += 1<<20 + block.Size
			f.RunCommand(nodeA, 0, "volume", "resize", "vm00", "--size", fmt.Sprint(size))
		case 3:
			f.switchOverAndBack()
		}
		name, previous := fmt.Sprint(day), fmt.Sprint(day-1)
		uri := f.createSnapshot("vm00", name, "--track")[0]
		f.changeVolume("write -P 9 4M 1M") // Only the next increment has it.
		deltaURI := f.formatURI(admin.Snapshot{Volume: "vm00", Name: name}.GetDeltaExportName(previous))
		f.runTool(
			"qemu-img",
			"convert",
			"-f",
			"raw",
			"-O",
			"qcow2",
			"-B",
			getPath(day-1),
			"-F",
			"qcow2",
			deltaURI,
			getPath(day),
		)
		f.runTool("qemu-img", "compare", "-f", "raw", "-F", "qcow2", f.copyFully(uri), getPath(day))
		f.runTool("qemu-img", "compare", "-f", "raw", "-F", "qcow2", uri, getPath(day))
		info, err := os.Stat(getPath(day))
		require.NoError(t, err)
		require.Less(t, info.Size(), int64(3<<20), "the increment has more than the changes")
		f.RunCommand(nodeA, 0, "volume", "bitmap", "delete", "vm00", previous)
		f.RunCommand(nodeA, 0, "volume", "snapshot", "delete", "vm00", previous)
	}
}

// switchOverAndBack changes the volume while node b is the primary, also through node a.
func (f fixture) switchOverAndBack() {
	f.AwaitProven()
	f.RunCommand(nodeA, 0, "switchover")
	f.WriteVolume(nodeB, "vm00", 6<<20, pairtest.GenerateData(5, block.Size))
	var attached struct{ URI string }
	require.NoError(f.t, json.Unmarshal(f.RunCommand(nodeA, 0, "volume", "attach", "vm00", "--json"), &attached))
	f.runTool("qemu-io", "-f", "raw", "-c", "write -P 7 7M 4k", attached.URI)
	f.AwaitProven()
	f.RunCommand(nodeB, 0, "switchover")
}
