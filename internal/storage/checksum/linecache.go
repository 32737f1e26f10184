package checksum

import (
	"sync"
	"unsafe"
)

const (
	sumsPerLine     = 32
	linesPerPage    = (sumsPerPage + sumsPerLine - 1) / sumsPerLine
	allLines        = 1<<linesPerPage - 1
	waysPerSet      = 8
	maxSetsPerShard = 32
)

// lineKey identifies a line: sumsPerLine consecutive entries of a page. Cache IDs of tables start at 1.
type lineKey struct{ cacheID, line uint32 }

func makeLineKey(cacheID uint32, pageIndex, lineInPage int) lineKey {
	return lineKey{cacheID, uint32(pageIndex*linesPerPage + lineInPage)}
}

// lineSet holds the lines with one hash value, and replaces them by the CLOCK algorithm.
type lineSet struct {
	keys         [waysPerSet]lineKey
	generations  [waysPerSet]uint64
	isReferenced [waysPerSet]bool
	hand         int
	sums         [waysPerSet][sumsPerLine]Sum
}

type lineShard struct {
	mutex sync.Mutex
	sets  []lineSet
}

// lineCache is a set-associative cache of parts of stored pages. It is safe for
// concurrent use. Lines need no invalidation, because each carries its page's generation.
type lineCache struct {
	shards       []lineShard
	setsPerShard int
}

func makeLineCache(sizeBytes int64) lineCache {
	setCount := max(1, int(sizeBytes/int64(unsafe.Sizeof(lineSet{}))))
	setsPerShard := min(setCount, maxSetsPerShard)
	return lineCache{shards: make([]lineShard, setCount/setsPerShard), setsPerShard: setsPerShard}
}

// lockSet returns the locked shard of key, its set, and its way, or -1 if it is absent.
func (c *lineCache) lockSet(key lineKey) (shard *lineShard, set *lineSet, way int) {
	const multiplier = 0x9e3779b97f4a7c15 // 2^64 divided by the golden ratio
	hash := (uint64(key.cacheID)<<32 | uint64(key.line)) * multiplier
	hash = (hash ^ hash>>32) * multiplier
	shard = &c.shards[(hash>>32)*uint64(len(c.shards))>>32]
	shard.mutex.Lock()
	if shard.sets == nil {
		shard.sets = make([]lineSet, c.setsPerShard)
	}
	set = &shard.sets[uint64(uint32(hash))*uint64(c.setsPerShard)>>32]
	for way := range set.keys {
		if set.keys[way] == key {
			return shard, set, way
		}
	}
	return shard, set, -1
}

// readSums fills sums from the entries of a page that start at index first. It
// returns false unless all of them are cached with at least minGeneration.
func (c *lineCache) readSums(cacheID uint32, pageIndex int, minGeneration uint64, sums []Sum, first int) bool {
	for len(sums) > 0 {
		shard, set, way := c.lockSet(makeLineKey(cacheID, pageIndex, first/sumsPerLine))
		if way < 0 || set.generations[way] < minGeneration {
			shard.mutex.Unlock()
			return false
		}
		set.isReferenced[way] = true
		count := copy(sums, set.sums[way][first%sumsPerLine:])
		shard.mutex.Unlock()
		sums, first = sums[count:], first+count
	}
	return true
}

// storeLines copies lines of content into the cache: those in the bit mask
// inserted, and those in refreshed that are cached already. It returns their mask.
func (c *lineCache) storeLines(cacheID uint32, pageIndex int, content page, inserted, refreshed uint32) (stored uint32) {
	for line := range linesPerPage {
		bit := uint32(1) << line
		if (inserted|refreshed)&bit == 0 {
			continue
		}
		key := makeLineKey(cacheID, pageIndex, line)
		shard, set, way := c.lockSet(key)
		if way < 0 && inserted&bit != 0 {
			way = set.evictLine()
		}
		if way >= 0 {
			first := line * sumsPerLine
			set.keys[way], set.generations[way] = key, content.getGeneration()
			content.copySums(set.sums[way][:min(sumsPerLine, sumsPerPage-first)], first)
			stored |= bit
		}
		shard.mutex.Unlock()
	}
	return stored
}

// evictLine returns the next way that was not read since the hand last passed it.
func (s *lineSet) evictLine() int {
	for {
		s.hand = (s.hand + 1) % waysPerSet
		if !s.isReferenced[s.hand] {
			return s.hand
		}
		s.isReferenced[s.hand] = false
	}
}
