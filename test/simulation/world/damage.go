package world

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"twindisk/internal/base/block"
)

// This file changes whole files, as a program other than the node would. Each change is durable.

// DroppedWrite is the result of Disk.RedirectWrite for data that reaches no block.
const DroppedWrite = -1

// IsUnreadable reports whether reads of a block fail until it is written.
func (d *Disk) IsUnreadable(path string, index int64) bool {
	state := d.findBlock(path, index)
	return state != nil && state.isUnreadable
}

// ListDataBlocks returns the sorted indexes of the blocks of a file that are not all zeros.
func (d *Disk) ListDataBlocks(path string) []int64 {
	file := d.files[path]
	if file == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(file.blocks)), func(index int64) bool {
		data := file.blocks[index].getCurrent()
		return data == nil || *data == zeroBlock
	})
}

// ContainsBytes reports whether the durable content of a file whose path starts with prefix contains pattern.
func (d *Disk) ContainsBytes(prefix string, pattern []byte) bool {
	for path, file := range d.files {
		if !strings.HasPrefix(path, prefix) {
			continue
		}
		content := make([]byte, 0, file.size)
		for index := int64(0); index*block.Size < file.size; index++ {
			content = append(content, d.GetDurableBlock(path, index)...)
		}
		if bytes.Contains(content, pattern) {
			return true
		}
	}
	return false
}

// RemoveFile deletes a file.
func (d *Disk) RemoveFile(path string) {
	d.world.Tracef("%s: %s is removed", d.host.Node, path)
	delete(d.files, path)
}

// TruncateFile cuts or extends a file to size bytes. It creates a missing file.
func (d *Disk) TruncateFile(path string, size int64) {
	d.world.Tracef("%s: %s is truncated to %d bytes", d.host.Node, path, size)
	file := d.getOrCreateFile(path)
	if index := size / block.Size; size%block.Size != 0 && file.blocks[index] != nil {
		d.SetBlock(path, index, d.GetCurrentBlock(path, index)[:size%block.Size])
	}
	maps.DeleteFunc(file.blocks, func(index int64, _ *blockState) bool { return index*block.Size >= size })
	file.size, file.allocated = size, nil
	d.noteChange(file)
}

// ZeroFile makes a file read as zeros. Its size and its identity stay.
func (d *Disk) ZeroFile(path string) {
	size := d.GetSize(path)
	d.TruncateFile(path, 0)
	d.TruncateFile(path, size)
}

// RestoreFile overwrites a file in place with its content in snapshot. It reports whether snapshot has the file.
func (d *Disk) RestoreFile(snapshot DiskSnapshot, path string) bool {
	if snapshot.files[path] == nil {
		return false
	}
	d.world.Tracef("%s: %s is restored", d.host.Node, path)
	file, restored := d.getOrCreateFile(path), snapshot.files[path].clone()
	file.size, file.blocks, file.dirty = restored.size, restored.blocks, nil
	d.noteChange(file)
	return true
}

// ExchangeFiles makes each of two existing paths lead to the other's file.
func (d *Disk) ExchangeFiles(first, second string) {
	d.world.Tracef("%s: %s and %s are exchanged", d.host.Node, first, second)
	d.files[first], d.files[second] = d.files[second], d.files[first]
}

// RenameFile moves an existing file, which keeps its identity.
func (d *Disk) RenameFile(oldPath, newPath string) {
	d.world.Tracef("%s: %s is renamed to %s", d.host.Node, oldPath, newPath)
	d.files[newPath] = d.files[oldPath]
	delete(d.files, oldPath)
}
