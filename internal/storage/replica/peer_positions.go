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
	isOpen := map[uint64]bool{}
	for _, r := range s.replicas {
		isOpen[r.volumeID] = true
	}
	slots, selected := s.getPeerSlots(), &peerSlot{}
	for index := range slots {
		switch id := slots[index].volumeID.Load(); {
		case id == volumeID:
			return &slots[index]
		case id == 0 || !isOpen[id] && selected.volumeID.Load() == 0:
			selected = &slots[index]
		}
		if slots[index].volumeID.Load() == 0 {
			break // Slots are filled in order.
		}
	}
	selected.position.Store(0)
	selected.volumeID.Store(volumeID)
	return selected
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
