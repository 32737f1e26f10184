package checksum

import (
	"testing"

	"twindisk/internal/store"
)

// pageCache is the conventional design, for comparison: whole pages with CLOCK
// replacement, a read per miss, and a write per dirty eviction. It has only the
// Set and Lookup paths, and is not locked, which favors it.
type pageCache struct {
	frames  []pageFrame
	indexes map[pageKey]int
	hand    int
}

type pageKey struct {
	table *pageCacheTable
	index int64
}

type pageFrame struct {
	key                              pageKey
	content                          page
	isDirty, isReferenced, isLoading bool
	waiters                          []func(page)
}

type pageCacheTable struct {
	cache *pageCache
	file  store.File
}

// accessPage calls use with the page, and returns true if it already has.
func (t *pageCacheTable) accessPage(pageIndex int64, isWrite bool, use func(page)) bool {
	cache, key := t.cache, pageKey{t, pageIndex}
	index, isPresent := cache.indexes[key]
	if !isPresent {
		for ; cache.frames[cache.hand].isReferenced || cache.frames[cache.hand].isLoading; cache.hand = (cache.hand + 1) % len(cache.frames) {
			cache.frames[cache.hand].isReferenced = false
		}
		index, cache.hand = cache.hand, (cache.hand+1)%len(cache.frames)
		delete(cache.indexes, cache.frames[index].key)
		cache.indexes[key] = index
		cache.frames[index].loadPage(key)
	}
	frame := &cache.frames[index]
	frame.isReferenced, frame.isDirty = isPresent, frame.isDirty || isWrite
	if frame.isLoading {
		frame.waiters = append(frame.waiters, use)
		return false
	}
	use(frame.content)
	return true
}

func (f *pageFrame) loadPage(key pageKey) {
	if f.content == nil {
		f.content = make(page, pageSize)
	}
	read := &store.Op{Kind: store.Read, Offset: key.index * pageSize, Data: f.content, OnDone: func() {
		if !f.content.isValid(testVolumeID, int(key.index), 1) {
			f.content.fillSums(0, sumsPerPage, Unknown)
		}
		for _, use := range f.waiters {
			use(f.content)
		}
		f.isLoading, f.waiters = false, f.waiters[:0]
	}}
	if f.isDirty {
		f.content.writeHeader(testVolumeID, int(f.key.index), 1)
		f.key.table.file.Submit(&store.Op{
			Kind: store.Write, Offset: f.key.index * pageSize, Data: f.content, OnDone: func() { key.table.file.Submit(read) },
		})
	} else {
		key.table.file.Submit(read)
	}
	f.key, f.isDirty, f.isLoading = key, false, true
}

func (t *pageCacheTable) Set(first int64, sums []Sum) {
	for len(sums) > 0 {
		entry := int(first % sumsPerPage)
		var part [MaxLookupCount]Sum
		count := copy(part[:], sums[:min(len(sums), sumsPerPage-entry)])
		t.accessPage(first/sumsPerPage, true, func(content page) {
			for index, sum := range part[:count] {
				content.setSum(entry+index, sum)
			}
		})
		first, sums = first+int64(count), sums[count:]
	}
}

func (t *pageCacheTable) Lookup(lookup *Lookup) bool {
	remaining, isWaiting := len(lookup.Sums), false
	for first, sums := lookup.First, lookup.Sums; len(sums) > 0; {
		entry := int(first % sumsPerPage)
		part := sums[:min(len(sums), sumsPerPage-entry)]
		t.accessPage(first/sumsPerPage, false, func(content page) {
			content.copySums(part, entry)
			if remaining -= len(part); remaining == 0 && isWaiting {
				lookup.OnDone()
			}
		})
		first, sums = first+int64(len(part)), sums[len(part):]
	}
	isWaiting = remaining > 0
	return !isWaiting
}

func BenchmarkPageCacheCost(b *testing.B) {
	for _, profile := range []string{"peak", "uniform"} {
		b.Run(profile, func(b *testing.B) {
			cache := &pageCache{frames: make([]pageFrame, DefaultCacheSize/pageSize), indexes: map[pageKey]int{}}
			measureCost(b, profile, func(file costFile) costTable { return &pageCacheTable{cache, file} })
		})
	}
}
