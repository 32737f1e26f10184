package vhostuser

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
)

// countingDevice counts admissions, which a limit would charge.
type countingDevice struct {
	block.Device
	admissionCount atomic.Int64
}

func (d *countingDevice) Admit(request *block.Request) bool {
	d.admissionCount.Add(1)
	return d.Device.Admit(request)
}

func TestRequestsThatNeedNoDiskAreAdmitted(t *testing.T) {
	f := newFixture(t)
	device := &countingDevice{Device: f.disk}
	f.options.Device = device
	f.restartServer()
	e := f.attachFrontend()
	require.Equal(t, statusOK, e.executeRequest(typeGetID, 0, e.allocateWritable(serialLength)))
	require.Equal(t, statusOK, e.executeRequest(typeRead, 0))
	require.Equal(t, statusIOError, e.executeRequest(typeRead, testDiskSize, e.allocateWritable(block.SectorSize)))
	require.Equal(t, statusUnsupported, e.executeRequest(99, 0))
	require.EqualValues(t, 4, device.admissionCount.Load())
}
