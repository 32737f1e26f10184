package volumestate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"twindisk/internal/base/block"
	"twindisk/internal/base/bufferpool"
	"twindisk/internal/base/task"
	"twindisk/internal/platform/store"
)

// chainReader finds the newest chain. It takes each sector from whichever file has it.
type chainReader struct {
	task  *task.Task
	chain *chain
	// stripes holds both files' copies of the stripe at stripeOffset. An unreadable block is zeroed.
	stripes      [2][]byte
	readErrors   [2][stripeSize / block.Size]error
	stripeOffset int64
	// err means that a block which may belong to the newest chain is unreadable in both files.
	err error
}

// commit is one that a reader has found whole.
type commit struct {
	id      commitID
	start   location
	content []byte
	// isMirrored means that both files have all its sectors.
	isMirrored bool
}

func (c *commit) getEnd() location { return c.start.add(getCommitSize(int64(len(c.content)))) }

func newChainReader(t *task.Task, c *chain) *chainReader {
	stripes := [2][]byte{bufferpool.AllocateAligned(stripeSize), bufferpool.AllocateAligned(stripeSize)}
	return &chainReader{task: t, chain: c, stripes: stripes, stripeOffset: -1}
}

// readChain returns the commits of the newest chain, or none, and makes the chain continue after them.
func (r *chainReader) readChain() (commits []*commit, err error) {
	c := r.chain
	for next := r.readNewest(c.ownerID, location{area: 0}, location{area: 1}); next != nil; {
		commits = append(commits, next)
		c.lastHash, c.end, c.baseSize = next.id.hash, next.getEnd(), commits[0].getEnd().offset
		next = r.readNewest(c.lastHash, c.end)
	}
	return commits, r.err
}

// readNewest returns the whole commit with the highest generation that has seed and one of starts, or nil.
func (r *chainReader) readNewest(seed uint64, starts ...location) *commit {
	var candidates []*commit
	for _, start := range starts {
		for _, first := range r.readSector(start) {
			candidates = append(candidates, &commit{id: first.getCommitID(), start: start})
			r.chain.generation = max(r.chain.generation, first.getCommitID().generation)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *commit) int { return cmp.Compare(b.id.generation, a.id.generation) })
	for _, candidate := range candidates {
		isWhole := r.readContent(candidate)
		if isWhole && xxh3.HashSeed(candidate.content, seed) == candidate.id.hash {
			return candidate
		}
	}
	return nil
}

// readContent fills in the content of c, and reports whether it has found every sector.
func (r *chainReader) readContent(c *commit) bool {
	var bodies []byte
	c.isMirrored = true
	for next, size := c.start, int64(sizeFieldSize); int64(len(bodies)) < size; next = next.add(block.SectorSize) {
		copies := slices.DeleteFunc(r.readSector(next), func(s sector) bool { return s.getCommitID() != c.id })
		if len(copies) == 0 {
			return false
		}
		c.isMirrored = c.isMirrored && len(copies) == len(r.stripes)
		bodies = append(bodies, copies[0].getBody()...)
		size = sizeFieldSize + int64(littleEndian.Uint32(bodies))
	}
	c.content = bodies[sizeFieldSize:][:littleEndian.Uint32(bodies)]
	return true
}

// readSector returns the valid copies of a sector, which the next call overwrites.
func (r *chainReader) readSector(l location) (copies []sector) {
	fileOffset := l.getFileOffset()
	offset := fileOffset % stripeSize
	if r.stripeOffset != fileOffset-offset {
		r.stripeOffset = fileOffset - offset
		for fileIndex := range r.stripes {
			r.readStripe(fileIndex)
		}
	}
	if blockIndex := offset / block.Size; r.readErrors[0][blockIndex] != nil && r.readErrors[1][blockIndex] != nil {
		r.err = fmt.Errorf("read offset %d of both state files: %w", fileOffset, r.readErrors[0][blockIndex])
	}
	for _, stripe := range r.stripes {
		if s := sector(stripe[offset:][:block.SectorSize]); s.isValid(r.chain.ownerID, fileOffset) {
			copies = append(copies, s)
		}
	}
	return copies
}

// readStripe reads each block by itself after an error, so that one bad sector affects one block.
func (r *chainReader) readStripe(fileIndex int) {
	stripe, readErrors := r.stripes[fileIndex], r.readErrors[fileIndex][:]
	read := func(offset int, data []byte) error {
		op := &store.Op{Kind: store.Read, Offset: r.stripeOffset + int64(offset), Data: data}
		return store.RunOp(r.task, r.chain.files[fileIndex], op)
	}
	clear(readErrors)
	if err := read(0, stripe); err == nil {
		return
	}
	for index := range readErrors {
		data := stripe[index*block.Size:][:block.Size]
		readErrors[index] = read(index*block.Size, data)
		if readErrors[index] != nil {
			clear(data)
		}
	}
}
