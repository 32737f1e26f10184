package content

import (
	"bytes"
	"compress/flate"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

var testRange = Range{Position: 0, Offset: 1 << 30, Length: 2 * SectorSize}

func newTestModel() *Model { return NewModel("vm00", 7, 1<<20, Tolerance{}) }

func beginWrite(m *Model, r Range) (WriteID, []byte) {
	data := make([]byte, r.Length)
	m.FillNextWrite(data, r.Offset)
	return m.BeginWrite(r, MaxVersion), data
}

func completeWrite(m *Model, maxVersion uint8) []byte {
	id, data := beginWrite(m, testRange)
	m.EndWrite(id, maxVersion, true)
	return data
}

func checkRead(m *Model, data []byte) error {
	var read Read
	m.BeginRead(&read, testRange)
	return m.EndRead(&read, data)
}

func TestInitialData(t *testing.T) {
	m, foreign := newTestModel(), bytes.Repeat([]byte{1}, int(testRange.Length))
	earlier := completeWrite(NewModel("vm00", 8, 1<<20, Tolerance{}), 0)
	require.NoError(t, checkRead(m, make([]byte, testRange.Length)))
	require.NoError(t, checkRead(m, earlier))
	require.ErrorContains(t, checkRead(m, foreign), "never written")
	require.NoError(t, checkRead(NewModel("vm00", 7, 1<<20, Tolerance{AnyInitialData: true}), foreign))

	completeWrite(m, 0)
	require.ErrorContains(t, checkRead(m, make([]byte, testRange.Length)), "no data of this run")
	require.ErrorContains(t, checkRead(m, earlier), "no data of this run")
}

func TestDamagedOrMisdirectedDataIsAMismatch(t *testing.T) {
	m := newTestModel()
	data := completeWrite(m, 0)
	for index := range data {
		data[index] ^= 4
		require.Error(t, checkRead(m, data), "byte %d", index)
		data[index] ^= 4
	}
	require.Error(t, checkRead(m, append(bytes.Clone(data[SectorSize:]), data[:SectorSize]...)))
	require.Error(t, checkRead(m, completeWrite(NewModel("vm01", 7, 1<<20, Tolerance{}), 0)))
	require.NoError(t, checkRead(m, data))
}

func TestOnlyConcurrentWritesMayBeReordered(t *testing.T) {
	m := newTestModel()
	firstID, first := beginWrite(m, testRange)
	stale := completeWrite(m, 0)
	last := completeWrite(m, 0)
	m.EndWrite(firstID, 0, true)
	require.NoError(t, checkRead(m, first))
	require.NoError(t, checkRead(m, last))
	require.ErrorContains(t, checkRead(m, stale), "stale write 2")
	completeWrite(m, 0)
	require.ErrorContains(t, checkRead(m, first), "stale write 1")
}

func TestUnacknowledgedWriteIsOptionalUntilOverwritten(t *testing.T) {
	m := newTestModel()
	acknowledged := completeWrite(m, 0)
	id, failed := beginWrite(m, testRange)
	m.EndWrite(id, 0, false)
	require.NoError(t, checkRead(m, acknowledged))
	require.NoError(t, checkRead(m, failed))
	completeWrite(m, 0)
	require.Error(t, checkRead(m, failed))
}

func TestTornSectorNeedsToleranceAndConcurrentWrites(t *testing.T) {
	m := newTestModel()
	torn := completeWrite(m, 0)
	id, data := beginWrite(m, testRange)
	copy(torn, data[:100])
	require.ErrorContains(t, checkRead(m, torn), "torn")
	m.tolerance.TornSectors = true
	require.NoError(t, checkRead(m, torn))
	m.EndWrite(id, 0, true)
	require.ErrorContains(t, checkRead(m, torn), "never written")
}

func TestVersionMustBeHeldAndStable(t *testing.T) {
	m := newTestModel()
	data := completeWrite(m, 3)
	SetVersion(data, 4)
	require.ErrorContains(t, checkRead(m, data), "version 4")
	SetVersion(data[:SectorSize], 1)
	SetVersion(data[SectorSize:], 3)
	require.NoError(t, checkRead(m, data))
	SetVersion(data, 2)
	require.ErrorContains(t, checkRead(m, data), "version 2")
}

// A correct disk applies each request at a random instant between its start and its end.
func TestCorrectDiskHasNoMismatchAndBoundedRecords(t *testing.T) {
	type request struct {
		Range
		id        WriteID
		data      []byte
		read      Read
		isApplied bool
	}
	m, random, disk := newTestModel(), rand.New(rand.NewPCG(1, 2)), make([]byte, 16*SectorSize)
	var pending []*request
	for range 200000 {
		if random.IntN(len(pending)+1) == 0 {
			offset := random.Int64N(12) * SectorSize
			r := &request{Range: Range{offset, offset, (1 + random.Int64N(4)) * SectorSize}}
			if random.IntN(4) == 0 {
				m.BeginRead(&r.read, r.Range)
			} else {
				r.id, r.data = beginWrite(m, r.Range)
			}
			pending = append(pending, r)
			continue
		}
		index := random.IntN(len(pending))
		r := pending[index]
		switch {
		case !r.isApplied && r.id == 0:
			r.data = bytes.Clone(disk[r.Offset:][:r.Length])
		case !r.isApplied:
			SetVersion(r.data, uint8(random.IntN(6)))
			copy(disk[r.Offset:], r.data)
		case r.id == 0:
			require.NoError(t, m.EndRead(&r.read, r.data))
		default:
			m.EndWrite(r.id, 5, random.IntN(20) > 0)
		}
		if r.isApplied {
			pending = append(pending[:index], pending[index+1:]...)
		}
		r.isApplied = true
	}
	require.Less(t, len(m.writes), 200)
}

func TestDataIsIncompressible(t *testing.T) {
	_, data := beginWrite(newTestModel(), Range{Length: 1 << 20})
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = writer.Write(data)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.GreaterOrEqual(t, compressed.Len(), len(data)*99/100)
}
