package nbd

import (
	"encoding/binary"

	"twindisk/internal/base/block"
	"twindisk/internal/base/rangeset"
)

const (
	// maxDescriptorCount bounds a block status reply. The client asks again for the rest.
	maxDescriptorCount = 4096
	descriptorSize     = 8
	// Listing a range costs as much as it has extents, and QEMU asks for one extent of the whole rest.
	// So such a query covers statusGrowthFactor times the previous extent, but at least minStatusLength.
	statusGrowthFactor, minStatusLength = 8, 1 << 20
	// maxCachedExtentCount bounds the extents that a connection keeps for the next such queries.
	maxCachedExtentCount = 64
)

// statusFinder returns the state at position, and an offset of at most end up to which that lasts. position only grows.
type statusFinder func(position, end int64) (next int64, state uint32)

// findAllocation is base:allocation for the result of an OpExtents.
func findAllocation(extents []block.Extent) statusFinder {
	return func(position, end int64) (next int64, state uint32) {
		for len(extents) > 0 && extents[0].Offset+extents[0].Length <= position {
			extents = extents[1:]
		}
		if len(extents) == 0 {
			return end, stateHole | stateZero
		} else if extents[0].Offset > position {
			return min(extents[0].Offset, end), stateHole | stateZero
		}
		next = position
		for index := 0; index < len(extents) && extents[index].Offset <= next && next < end; index++ {
			next = max(next, extents[index].Offset+extents[index].Length)
		}
		return min(next, end), 0
	}
}

// findChange is the context of a bitmap.
func findChange(changed *rangeset.Set) statusFinder {
	return func(position, end int64) (next int64, state uint32) {
		bounds := block.FindExtents(position, end-position)
		switch run := changed.FindRun(bounds.First, bounds.Count).Intersect(bounds); {
		case run.Count == 0:
			return end, 0
		case run.First > bounds.First:
			return run.First * block.ExtentSize, 0
		default:
			return min(run.End()*block.ExtentSize, end), stateDirty
		}
	}
}

// findDelta is base:allocation for a delta export. An unchanged extent is a hole that need not read as zeros, which
// `qemu-img convert -B` leaves to the backing file. A changed one is data or zeros as a whole. It changes extents.
func findDelta(extents []block.Extent, changed *rangeset.Set) statusFinder {
	for index, extent := range extents {
		whole := block.FindExtents(extent.Offset, extent.Length)
		extents[index] = block.Extent{Offset: whole.First * block.ExtentSize, Length: whole.Count * block.ExtentSize}
	}
	findData, findChanged := findAllocation(extents), findChange(changed)
	return func(position, end int64) (next int64, state uint32) {
		if next, state = findChanged(position, end); state != stateDirty {
			return next, stateHole
		}
		return findData(position, next)
	}
}

// sendBlockStatus sends one reply chunk for each selected context.
func (c *connection) sendBlockStatus(command *command, request *block.Request) {
	limit := maxDescriptorCount / (1 + len(c.bitmapNames))
	if command.flags&flagReqOne != 0 {
		limit, c.statusLength = 1, minStatusLength
		if c.export.IsImmutable && c.export.Delta == nil && len(c.bitmapNames) == 0 {
			c.cachedOffset = request.Offset
			c.cachedExtents = append(c.cachedExtents[:0], request.Extents[:min(len(request.Extents), maxCachedExtentCount)]...)
		}
	}
	if c.hasAllocationContext {
		findStatus := findAllocation(request.Extents)
		if c.export.Delta != nil {
			findStatus = findDelta(request.Extents, c.export.Delta)
		}
		c.sendDescriptors(command, request, 0, limit, findStatus)
	}
	for index, name := range c.bitmapNames {
		c.sendDescriptors(command, request, 1+index, limit, findChange(c.export.Bitmaps[name]))
	}
}

// sendCachedStatus completes a query for one extent if that precedes the last of cachedExtents.
func (c *connection) sendCachedStatus(command *command) {
	last := len(c.cachedExtents) - 1
	if command.errorCode != 0 || last < 0 || command.offset < c.cachedOffset || command.offset >= c.cachedExtents[last].Offset {
		return
	}
	request := block.Request{Offset: command.offset, Length: min(command.remaining, c.cachedExtents[last].Offset-command.offset)}
	c.statusLength, command.remaining = minStatusLength, 0
	c.sendDescriptors(command, &request, 0, 1, findAllocation(c.cachedExtents))
}

// sendDescriptors sends the chunk of base:allocation if index is 0, and otherwise that of bitmapNames[index-1].
func (c *connection) sendDescriptors(
	command *command,
	request *block.Request,
	index, limit int,
	findStatus statusFinder,
) {
	c.encodeStructuredHeader(command, replyTypeBlockStatus, index == len(c.bitmapNames), 0)
	reply := binary.BigEndian.AppendUint32(c.replyBuffer, uint32(allocationContextID+index))
	position, end := request.Offset, request.Offset+request.Length
	for ; limit > 0 && position < end; limit-- {
		next, state := findStatus(position, end)
		reply = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(reply, uint32(next-position)), state)
		position = next
	}
	if command.flags&flagReqOne != 0 {
		c.statusLength = max(c.statusLength, statusGrowthFactor*(position-request.Offset)/block.Size*block.Size)
	}
	binary.BigEndian.PutUint32(reply[structuredHeaderSize-4:], uint32(len(reply)-structuredHeaderSize))
	c.socket.Write(reply)
	c.replyBuffer = reply
}
