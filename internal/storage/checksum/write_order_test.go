package checksum

import (
	"bytes"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each file has the only usable copy of one page, so neither may get the whole span first.
func TestPowerLossDuringWriteBackKeepsOnlyCopiesInBothFiles(t *testing.T) {
	for seed := range uint64(2000) {
		host := newFakeHost(seed)
		summary := writeStoredPages(t, host)
		for index, file := range host.files {
			offset := int64(index^int(seed%fileCount)) * pageSize
			file.pages[offset] = bytes.Repeat([]byte{0xaa}, pageSize)
			file.synced = maps.Clone(file.pages)
		}
		openTable(t, host, NewCache(0), summary).Set(sumsPerPage-1, []Sum{6, 2, 7})
		for range host.random.IntN(40) {
			host.runStep()
		}
		host.crash(true)
		table := openTable(t, host, NewCache(1<<20), summary)
		require.Equal(t, []Sum{1, 2}, []Sum{lookUpSum(host, table, 0), lookUpSum(host, table, sumsPerPage)}, "seed %d", seed)
	}
}
