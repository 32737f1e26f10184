package vhostuser

import (
	"encoding/binary"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// countMappedPages returns the number of pages of data that the page tables of the process hold.
func countMappedPages(t *testing.T, data []byte) (pageCount int) {
	const entrySize, presentFlag = 8, 1 << 63
	pageMap, err := os.Open("/proc/self/pagemap")
	require.NoError(t, err)
	defer func() { require.NoError(t, pageMap.Close()) }()
	entries := make([]byte, len(data)/os.Getpagesize()*entrySize)
	_, err = pageMap.ReadAt(entries, int64(uintptr(unsafe.Pointer(&data[0])))/int64(os.Getpagesize())*entrySize)
	require.NoError(t, err)
	for ; len(entries) > 0; entries = entries[entrySize:] {
		if binary.NativeEndian.Uint64(entries)&presentFlag != 0 {
			pageCount++
		}
	}
	return pageCount
}

func TestMappedPagesStayBelowTheLimitAndKeepTheirContent(t *testing.T) {
	const mappingSize = 3*dropStepSize + 4096
	f, content := newFixture(t), generateBytes(1, mappingSize)
	limiter := &residencyLimiter{maxBytes: countResidentSharedBytes() + mappingSize}
	var mappings [4][]byte
	for index := range mappings {
		_, mappings[index] = f.createMemory(mappingSize)
		copy(mappings[index], content)
		limiter.addMapping(mappings[index])
		defer limiter.removeMapping(mappings[index])
	}
	countMappedBytes := func() (mappedBytes int) {
		for _, pages := range mappings {
			mappedBytes += countMappedPages(t, pages) * os.Getpagesize()
		}
		return mappedBytes
	}
	f.waitUntil(func() bool { return countMappedBytes() < 2*mappingSize }, "the limiter drops pages")
	require.Positive(t, countMappedBytes(), "pages below the limit were dropped")
	for _, pages := range mappings {
		require.Equal(t, content, pages)
	}
}

func TestRemovedMappingLeavesNoPagesToUnmap(t *testing.T) {
	_, pages := newFixture(t).createMemory(2 * dropStepSize)
	clear(pages)
	require.Positive(t, countMappedPages(t, pages))
	guestPages.removeMapping(pages)
	require.Zero(t, countMappedPages(t, pages))
}

func TestRemovalOfAllMappingsDropsTheirPagesAndKeepsTheirContent(t *testing.T) {
	const mappingSize = 2 * dropStepSize
	limiter, content := &residencyLimiter{maxBytes: maxResidentBytes}, generateBytes(1, mappingSize)
	_, pages := newFixture(t).createMemory(mappingSize)
	copy(pages, content)
	limiter.addMapping(pages)
	limiter.removeAllMappings()
	require.Zero(t, countMappedPages(t, pages))
	require.Equal(t, content, pages)
	limiter.removeMapping(pages)
	require.Positive(t, countMappedPages(t, pages), "the later removal repeats the steps")
}
