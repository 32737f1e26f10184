package replication

// HasDeferred reports blocks that await a comparison in the background. A secondary knows only the marked regions.
func (v *Volume) HasDeferred() bool {
	if v.secondary != nil {
		return !v.Replica.CollectMarked().IsEmpty()
	}
	return v.deferred.Overlaps(v.GetBlocks())
}
