// Package trace records the time of each stage of a write in a shared file. It is an experiment.
package trace

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	Polled = iota
	Submitted
	Sent
	ReplicaHeader
	ReplicaSubmit
	ReplicaDone
	Received
	LocalSubmit
	LocalDone
	PeerDone
	Complete
	Count
)

const Slots = 1 << 14

type Table [64][Slots][16]int64

var T *Table

//go:linkname nanotime runtime.nanotime
func nanotime() int64

func Now() int64 {
	if T == nil {
		return 0
	}
	return nanotime()
}

func init() {
	if path := os.Getenv("TUNE_TRACE"); path != "" {
		fd, _ := unix.Open(path, unix.O_RDWR|unix.O_CREAT, 0o600)
		_ = unix.Ftruncate(fd, int64(unsafe.Sizeof(Table{})))
		m, _ := unix.Mmap(fd, 0, int(unsafe.Sizeof(Table{})), 3, unix.MAP_SHARED|unix.MAP_POPULATE)
		T = (*Table)(unsafe.Pointer(&m[0]))
	}
}

func Mark(volume, sequence uint64, stage int) { Set(volume, sequence, stage, Now()) }
func Set(volume, sequence uint64, stage int, t int64) {
	if T != nil {
		T[volume%64][sequence%Slots][stage] = t
	}
}
