package replica

import (
	"sync/atomic"
	"unsafe"

	"twindisk/internal/base/task"
)

const (
	peerRegionName = "peer-positions"
	// peerSlotCount is twice the number of volumes that a node can have.
	peerSlotCount = 2048
)

// peerSlot holds a replica's peer position in the run directory. So a node that has lost its metadata since its boot
// still exposes a restore of its peer.
type peerSlot struct{ volumeID, position atomic.Uint64 }

func (s *Store) mapPeerSlots(t *task.Task) error {
	const size = peerSlotCount * int(unsafe.Sizeof(peerSlot{}))
	if s.options.Volatile == nil {
		s.peerRegion = make([]byte, size)
		return nil
	}
	return t.Offload(func() (err error) {
		s.peerRegion, err = s.options.Volatile.Map(peerRegionName, size)
		return err
	})
}

func (s *Store) unmapPeerSlots(t *task.Task) error {
	region := s.peerRegion
	s.mutex.Lock()
	s.peerRegion = nil
	s.mutex.Unlock()
	if s.options.Volatile == nil || region == nil {
		return nil
	}
	return t.Offload(func() error { return s.options.Volatile.Unmap(region) })
}

func (s *Store) getPeerSlots() []peerSlot {
	slots := (*peerSlot)(unsafe.Pointer(unsafe.SliceData(s.peerRegion)))
	return unsafe.Slice(slots, len(s.peerRegion)/int(unsafe.Sizeof(peerSlot{})))
}

// claimPeerSlot returns the volume's slot, or else an empty one, or else one that no open replica has.
func (s *Store) claimPeerSlot(volumeID uint64) *peerSlot {
	slots := s.getPeerSlots()
	for index := range slots {
		switch slots[index].volumeID.Load() {
		case volumeID:
			return &slots[index]
		case 0: // Slots are filled in order.
			return slots[index].assignVolume(volumeID)
		}
	}
	isOpen := map[uint64]bool{}
	for _, r := range s.replicas {
		isOpen[r.volumeID] = true
	}
	for index := range slots {
		if !isOpen[slots[index].volumeID.Load()] {
			return slots[index].assignVolume(volumeID)
		}
	}
	return new(peerSlot).assignVolume(volumeID)
}

func (p *peerSlot) assignVolume(volumeID uint64) *peerSlot {
	p.position.Store(0)
	p.volumeID.Store(volumeID)
	return p
}

// CollectPeerPositions returns, by volume ID, the latest argument of NotePeerPosition in any process of this boot.
func (s *Store) CollectPeerPositions() map[uint64]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	positions, slots := map[uint64]uint64{}, s.getPeerSlots()
	for index := range slots {
		if id := slots[index].volumeID.Load(); id != 0 {
			positions[id] = slots[index].position.Load()
		}
	}
	return positions
}
