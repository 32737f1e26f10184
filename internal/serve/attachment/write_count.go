package attachment

import (
	"sync/atomic"
	"unsafe"
)

const writeCountSuffix = ".writes"

func (r *Registry) mapWriteCount() {
	var err error
	r.writeCountRegion, err = r.options.Volatile.Map(r.options.Name+writeCountSuffix, int(unsafe.Sizeof(*r.writeCount)))
	if err != nil {
		r.options.Logger.Warn("cannot load the write count", "error", err)
		return
	}
	r.writeCount = (*atomic.Uint64)(unsafe.Pointer(&r.writeCountRegion[0]))
}

// GetWriteCount returns the counter that each change of the volume must raise before it is submitted.
// It outlives the daemon. Only the requests of a session may access it.
func (r *Registry) GetWriteCount() *atomic.Uint64 { return r.writeCount }
