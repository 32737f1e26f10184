package world

import (
	"twindisk/internal/platform/store"
)

// volatileStore implements store.VolatileStore. A power loss empties it.
type volatileStore struct{ process *Process }

// VolatileStore returns the process's view of its host's run directory.
func (p *Process) VolatileStore() store.VolatileStore { return volatileStore{p} }

func (v volatileStore) Map(name string, sizeBytes int) ([]byte, error) {
	if err := v.process.beginBlockingCall(); err != nil {
		return nil, err
	}
	regions := v.process.Host.volatileRegions
	if len(regions[name]) != sizeBytes {
		regions[name] = make([]byte, sizeBytes)
	}
	return regions[name], nil
}

func (v volatileStore) Exists(name string) (bool, error) {
	if err := v.process.beginBlockingCall(); err != nil {
		return false, err
	}
	_, exists := v.process.Host.volatileRegions[name]
	return exists, nil
}

func (v volatileStore) Unmap([]byte) error { return nil }

func (v volatileStore) Remove(name string) error {
	err := v.process.beginBlockingCall()
	if err == nil {
		delete(v.process.Host.volatileRegions, name)
	}
	return err
}
