package pair

// IsServing reports that this node serves guests, under a lease during which no other node can.
func (p *Pair) IsServing() bool {
	now := p.Now()
	return p.policy.Serve && now < p.machine.GetLeaseExpiry(now)
}

func (p *Pair) notePeerContact() {
	if p.options.OnPeerContact != nil {
		p.options.OnPeerContact()
	}
}
