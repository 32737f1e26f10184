package volumes

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/pairtest"
)

// replaceFile gives path a new inode with content.
func replaceFile(t *testing.T, path string, content []byte) {
	require.NoError(t, os.WriteFile(path+".new", content, 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}

func writeLargeRange(p *pairtest.Pair, volume string, content []byte) {
	for offset := 0; offset < len(content); offset += imageSize {
		p.WriteVolume(nodeA, volume, int64(offset), content[offset:min(offset+imageSize, len(content))])
	}
}

// backUpNodeB copies directories of node b file by file, and returns the function that restores them.
// signal stops the node for the copy: SIGSTOP gives the backup of a running one.
func backUpNodeB(t *testing.T, p *pairtest.Pair, signal syscall.Signal, directories ...string) (restore func()) {
	backup, processID := pairtest.CreateDirectory(t), pairtest.ReadPID(t, p.GetPath(nodeB, "node.pid"))
	if signal == syscall.SIGSTOP {
		require.NoError(t, syscall.Kill(processID, signal))
	} else {
		p.StopNodes(signal, nodeB)
	}
	for _, name := range directories {
		runTool(t, "cp", "-a", p.GetPath(nodeB, name), backup)
	}
	if signal == syscall.SIGSTOP {
		require.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
	} else {
		p.StartNodes(nodeB)
	}
	p.AwaitProven()
	return func() {
		for _, name := range directories {
			require.NoError(t, os.RemoveAll(p.GetPath(nodeB, name)))
			runTool(t, "cp", "-a", filepath.Join(backup, name), p.GetPath(nodeB, name))
		}
	}
}

// The node has not rebooted, so its run directory repairs the restored log or makes it unusable.
func TestFileByFileRestoreNeedsOneCommand(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		size, rewrittenSize      int
		backupSignal, stopSignal syscall.Signal
		stoppedNodes             []block.NodeID
	}{
		"running node":            {imageSize, imageSize, syscall.SIGSTOP, syscall.SIGKILL, pairtest.Nodes},
		"stopped node":            {400 << 10, 400 << 10, syscall.SIGTERM, syscall.SIGTERM, []block.NodeID{nodeB}},
		"large, partly rewritten": {256 << 20, imageSize, syscall.SIGTERM, syscall.SIGTERM, []block.NodeID{nodeB}},
		"large, killed node":      {196 << 20, 196 << 20, syscall.SIGKILL, syscall.SIGKILL, []block.NodeID{nodeB}},
		"large, running node":     {300 << 20, 300 << 20, syscall.SIGSTOP, syscall.SIGTERM, []block.NodeID{nodeB}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, content := pairtest.Start(t, 2, int64(test.size)), pairtest.GenerateData(1, test.size)
			paths := []string{p.GetImagePath(nodeB, "vm00"), p.GetImagePath(nodeB, "vm01")}
			writeLargeRange(p, "vm00", content)
			p.WriteVolume(nodeA, "vm01", 0, content[:block.Size])
			restore := backUpNodeB(t, p, test.backupSignal, "metadata", "volumes")
			copy(content, pairtest.GenerateData(2, test.rewrittenSize))
			writeLargeRange(p, "vm00", content[:test.rewrittenSize])
			p.StopNodes(test.stopSignal, test.stoppedNodes...)
			restore()
			p.StartNodes(test.stoppedNodes...)
			for _, path := range paths {
				awaitProblem(p, nodeB, "twindisk volume accept-image "+path)
			}
			p.RunCommand(nodeB, 0, "volume", "accept-image", paths[0], paths[1])
			p.AwaitProven()
			requireImage(t, p, paths[0], content)
			p.RequireIdentical("vm00", "vm01")
		})
	}
}

// The file has the volume's first MiB, as a disk from the same template would.
func TestOtherFileAtDefaultPathIsRefusedWhateverTheMetadata(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		backupSignal, stopSignal syscall.Signal
		truncatedPattern         string
	}{
		"current":                       {stopSignal: syscall.SIGTERM},
		"restored":                      {syscall.SIGTERM, syscall.SIGTERM, ""},
		"restored, with a repaired log": {syscall.SIGSTOP, syscall.SIGKILL, ""},
		"restored, with a later state":  {syscall.SIGSTOP, syscall.SIGTERM, ""},
		"restored without state files":  {syscall.SIGTERM, syscall.SIGTERM, "*.checkpoint*"},
		"restored without a log":        {syscall.SIGTERM, syscall.SIGTERM, "../log*"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startDefaultImagePair(t)
			restore := func() {}
			if test.backupSignal != 0 {
				restore = backUpNodeB(t, p.Pair, test.backupSignal, "metadata")
			}
			p.writeVolume(2, 1<<20, 1<<20)
			p.StopNodes(test.stopSignal, nodeB)
			restore()
			if test.truncatedPattern != "" {
				paths, err := filepath.Glob(p.GetPath(nodeB, "metadata/volumes/"+test.truncatedPattern))
				require.NoError(t, err)
				require.Len(t, paths, 2)
				runTool(t, "truncate", "--size=0", paths[0], paths[1])
			}
			replaceFile(t, p.imagePath, slices.Concat(p.expected[:1<<20], pairtest.GenerateData(3, imageSize-1<<20)))
			p.requireRefusalUntilAccepted("it has identity")
		})
	}
}

func TestNodeWithoutMetadataRefusesOtherFileAtDefaultPath(t *testing.T) {
	t.Parallel()
	p := startDefaultImagePair(t)
	p.StopNodes(syscall.SIGTERM, nodeB)
	require.NoError(t, os.RemoveAll(p.GetPath(nodeB, "metadata")))
	replaceFile(t, p.imagePath, pairtest.GenerateData(3, block.Size))
	require.NoError(t, os.Truncate(p.imagePath, imageSize))
	p.requireRefusalUntilAccepted("it has identity")
}

func TestBlankFileAtDefaultPathNeedsNoOperator(t *testing.T) {
	t.Parallel()
	p := startDefaultImagePair(t)
	p.StopNodes(syscall.SIGTERM, nodeB)
	replaceFile(t, p.imagePath, make([]byte, imageSize))
	p.requireRecovery()
}

func startDefaultImagePair(t *testing.T) *mediumPair {
	p := &mediumPair{Pair: pairtest.Start(t, 1, imageSize), t: t, expected: make([]byte, imageSize)}
	p.imagePath = p.GetImagePath(nodeB, "vm00")
	p.volume = "vm00"
	p.writeVolume(1, 0, imageSize)
	return p
}
