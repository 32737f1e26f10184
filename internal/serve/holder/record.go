package holder

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"twindisk/internal/platform/store"
)

// The region holds the number of the valid slot, the lease's expiry, and then two slots. Each slot is a length and
// that much JSON. A store fills the other slot and then changes the number, so a crash leaves a whole record.
const (
	leaseOffset, firstSlotOffset, slotLengthFieldSize = 8, 16, 4
	regionName, regionSize                            = "clients-2", firstSlotOffset + 2*(3<<20)
	// Release 0.5.0 has smaller slots.
	oldRegionName, oldRegionSize = "clients", firstSlotOffset + 2*(1<<20)
)

// record is what outlives the daemon, but not the boot.
type record struct {
	Clients []*client `json:"clients,omitzero"`
	// SupersededVMs have last run on the other node, or were killed by this one, so their state here keeps none off.
	// Each is the XXH3 of a name.
	SupersededVMs []uint64 `json:"superseded_vms,omitzero"`
}

type region []byte

// mapRegion keeps using a region of release 0.5.0 that has a record, so that release still finds its clients if the
// upgrade fails.
func mapRegion(volatile store.VolatileStore) (region, error) {
	hasOldRegion, err := volatile.Exists(oldRegionName)
	if err != nil {
		return nil, err
	}
	if hasOldRegion {
		old, err := volatile.Map(oldRegionName, oldRegionSize)
		if err != nil || region(old).getLength() > 0 {
			return old, err
		}
		if err := errors.Join(volatile.Unmap(old), volatile.Remove(oldRegionName)); err != nil {
			return nil, err
		}
	}
	return volatile.Map(regionName, regionSize)
}

func (r region) getName() string {
	if len(r) == oldRegionSize {
		return oldRegionName
	}
	return regionName
}

func (r region) getSlotSize() int { return (len(r) - firstSlotOffset) / 2 }

// getMaxAdmittedLength leaves every admitted client room for its save IDs.
func (r region) getMaxAdmittedLength() int { return r.getSlotSize() / 4 }

func (r region) getWord(offset int) *atomic.Int64 { return (*atomic.Int64)(unsafe.Pointer(&r[offset])) }

func (r region) getSlot(number int64) []byte {
	return r[firstSlotOffset+int(number&1)*r.getSlotSize():][:r.getSlotSize()]
}

// getLeaseExpiry returns the time since boot until which the node's VMs may run.
func (r region) getLeaseExpiry() time.Duration { return time.Duration(r.getWord(leaseOffset).Load()) }

func (r region) setLeaseExpiry(expiry time.Duration) { r.getWord(leaseOffset).Store(int64(expiry)) }

// getLength returns that of the stored JSON.
func (r region) getLength() int {
	return int(binary.LittleEndian.Uint32(r.getSlot(r.getWord(0).Load())))
}

func (r region) loadRecord() (loaded record, err error) {
	length, maxLength := r.getLength(), r.getSlotSize()-slotLengthFieldSize
	if length > maxLength {
		return loaded, fmt.Errorf("its length is %d bytes, and the limit is %d", length, maxLength)
	}
	if length > 0 {
		err = json.Unmarshal(r.getSlot(r.getWord(0).Load())[slotLengthFieldSize:][:length], &loaded)
	}
	if slices.ContainsFunc(loaded.Clients, func(c *client) bool { return c == nil || slices.Contains(c.Grants, nil) }) {
		return record{}, fmt.Errorf("one of its %d clients is null, or has a null grant", len(loaded.Clients))
	}
	return loaded, err
}

// storeRecord panics if value does not fit, which getMaxAdmittedLength rules out.
func (r region) storeRecord(value record) {
	number := r.getWord(0).Load() + 1
	slot := r.getSlot(number)
	content := value.appendJSON(slot[:slotLengthFieldSize:len(slot)]) // A copy would be garbage, whose collection stalls guests.
	if len(content) > len(slot) {
		panic(fmt.Sprintf("holder: cannot store a record of %d bytes in a slot of %d", len(content), len(slot)))
	}
	binary.LittleEndian.PutUint32(slot, uint32(len(content)-slotLengthFieldSize))
	r.getWord(0).Store(number)
}
