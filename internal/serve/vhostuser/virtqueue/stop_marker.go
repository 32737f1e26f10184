package virtqueue

// Only the device writes the avail_event field of the used ring. A stopped queue needs no notification, and Peek
// rewrites the field before it relies on one. So the field can hold a marker that becomes part of a saved VM's memory.

// StoreStopMarker writes marker to the avail_event field. The Queue must not be used afterwards.
func (q *Queue) StoreStopMarker(marker uint16) {
	storeUint16(q.used[len(q.used)-eventSize:], marker)
	q.LogUsedRing()
}

// LoadStopMarker reads the avail_event field of the stopped queue that config describes.
func LoadStopMarker(memory *Memory, config Config) (uint16, error) {
	q := Queue{config: config, size: uint16(config.Size), memory: memory}
	if err := q.Remap(); err != nil {
		return 0, err
	}
	return loadUint16(q.used[len(q.used)-eventSize:]), nil
}
