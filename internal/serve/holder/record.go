package holder

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"
)

// The region holds the number of the valid slot, the lease's expiry, and then two slots. Each slot is a length and
// that much JSON. A store fills the other slot and then changes the number, so a crash leaves a whole record.
const (
	regionName                    = "clients"
	leaseOffset, firstSlotOffset  = 8, 16
	slotSize, slotLengthFieldSize = 1 << 20, 4
	regionSize                    = firstSlotOffset + 2*slotSize
	// maxAdmittedLength leaves every admitted client room for its save IDs.
	maxAdmittedLength = slotSize / 4
)

// record is what outlives the daemon, but not the boot.
type record struct {
	Clients []*client `json:"clients,omitzero"`
	// SupersededVMs have last run on the other node, or were killed by this one, so their state here keeps none off.
	// Each is the XXH3 of a name.
	SupersededVMs []uint64 `json:"superseded_vms,omitzero"`
}

type region []byte

func (r region) getWord(offset int) *atomic.Int64 { return (*atomic.Int64)(unsafe.Pointer(&r[offset])) }

func (r region) getSlot(number int64) []byte { return r[firstSlotOffset+number&1*slotSize:][:slotSize] }

// getLeaseExpiry returns the time since boot until which the node's VMs may run.
func (r region) getLeaseExpiry() time.Duration { return time.Duration(r.getWord(leaseOffset).Load()) }

func (r region) setLeaseExpiry(expiry time.Duration) { r.getWord(leaseOffset).Store(int64(expiry)) }

// getLength returns that of the stored JSON.
func (r region) getLength() int {
	return int(binary.LittleEndian.Uint32(r.getSlot(r.getWord(0).Load())))
}

func (r region) loadRecord() (loaded record, err error) {
	length := r.getLength()
	if length > slotSize-slotLengthFieldSize {
		return loaded, fmt.Errorf("its length is %d bytes, and the limit is %d", length, slotSize-slotLengthFieldSize)
	}
	if length > 0 {
		err = json.Unmarshal(r.getSlot(r.getWord(0).Load())[slotLengthFieldSize:][:length], &loaded)
	}
	if slices.ContainsFunc(loaded.Clients, func(c *client) bool { return c == nil || slices.Contains(c.Grants, nil) }) {
		return record{}, fmt.Errorf("one of its %d clients is null, or has a null grant", len(loaded.Clients))
	}
	return loaded, err
}

// storeRecord panics if value does not fit, which maxAdmittedLength rules out.
func (r region) storeRecord(value record) {
	number := r.getWord(0).Load() + 1
	slot := r.getSlot(number)
	content := bytes.NewBuffer(slot[slotLengthFieldSize:slotLengthFieldSize:slotSize]) // A copy would be garbage, whose collection stalls guests.
	if err := json.NewEncoder(content).Encode(value); err != nil || content.Len() > slotSize-slotLengthFieldSize {
		panic(fmt.Sprintf("holder: cannot store a record of %d bytes: %v", content.Len(), err))
	}
	binary.LittleEndian.PutUint32(slot, uint32(content.Len()))
	r.getWord(0).Store(number)
}
