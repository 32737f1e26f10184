package replica

// A checkpoint starts when half of the ring is used, and writers wait from three quarters on. It stores the state of
// every replica in between. Those writes delay the guests' writes, so it runs only as many at once as that deadline needs.

const (
	minCheckpointParallelism = 2
	// The parallelism doubles up to maxCheckpointDoublings times, once for each 1/doublingDivisor of the ring beyond its half.
	maxCheckpointDoublings, doublingDivisor = 5, 32
)

// getCheckpointParallelism returns the number of states that a checkpoint may store at once now.
// That is the maximum in a start or a stop, and while another task waits for the store's lock.
func (s *Store) getCheckpointParallelism() int {
	if s.phase != storeStarted || s.lockWaiterCount > 0 {
		return minCheckpointParallelism << maxCheckpointDoublings
	}
	size := s.log.GetSize()
	excessBytes := max(size/2-s.log.GetFreeBytes(), 0)
	return minCheckpointParallelism << min(excessBytes*doublingDivisor/size, maxCheckpointDoublings)
}

// observeCheckpointProgress returns a function that reports whether a checkpoint has stored a state since its previous call.
// Only the running checkpoint and the next one count: if those free no space, further ones are no progress. Any goroutine may call it.
func (s *Store) observeCheckpointProgress() (hasProgress func() bool) {
	endCount, stepCount := s.checkpointCount.Load()+2, s.checkpointStepCount.Load()
	return func() bool {
		previousCount := stepCount
		stepCount = s.checkpointStepCount.Load()
		return stepCount != previousCount && s.checkpointCount.Load() < endCount
	}
}
