package attachment

// IsVhostOwner reports that ConnectVhost would grant client the volume at once.
func (r *Registry) IsVhostOwner(client Client) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isOwner(client, false)
}
