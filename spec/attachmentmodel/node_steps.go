package attachmentmodel

// endConnection closes the link. A forwarded request may stay queued on the primary, and its reply is lost.
func (m *Model) endConnection(s *state) {
	vm := &s.instances[1-s.primary]
	if s.isConnected && vm.request.kind != noRequest {
		if vm.status == pending && vm.request.kind != readRequest {
			s.delayed, s.isDelayedReplaced = vm.request, vm.isReplaced
		}
		vm.status = lost
		if m.has(ResendOnReconnect) {
			vm.status = pending
		}
	}
	s.isConnected = false
}

func (m *Model) stopDaemon(s *state, node uint8) {
	m.endConnection(s)
	s.isDown[node], s.instances[node].status = true, pending // The next daemon resubmits the request.
	if node == s.primary {
		s.dropDelayedRequest()
	}
}

// moveRole makes the secondary the primary. The old path is drained, and unanswered requests are resent.
func (m *Model) moveRole(s *state) {
	s.dropDelayedRequest()
	s.instances[0].status, s.instances[1].status = pending, pending
	s.hasPendingPromotion[s.primary] = false
	s.primary = 1 - s.primary
	if !m.has(HooksFollowVMs) {
		s.hasPendingPromotion[s.primary] = true
		if s.isConnected {
			s.killVM(1 - s.primary)
		}
	}
}

func (g *generator) generateNodeSteps(node uint8) {
	c := &g.current
	g.addFault("reboot of", node, func(s *state) {
		g.stopDaemon(s, node)
		s.instances[node], s.needsPeer[node] = instance{}, true
		if !g.has(RestartFromTable) && node == s.primary && s.lastNode == node {
			s.hasPendingPromotion[node] = true
		}
	})
	if !c.isDown[node] {
		g.addFault("the daemon crashes on", node, func(s *state) { g.stopDaemon(s, node) })
		return
	}
	g.addAutomatic("the daemon starts on", node, func(s *state) {
		s.isDown[node] = false
		if !g.has(HooksFollowVMs) && node == s.primary {
			s.hasPendingPromotion[node] = true
		} else if !g.has(HooksFollowVMs) {
			s.killVM(node)
		}
	})
}

// mayTimeOut reports whether takeover_timeout can expire for node: a live daemon suspends its VMs first.
func (m *Model) mayTimeOut(s *state, node uint8) bool {
	return !s.isConnected && (!s.instances[node].isOnNetwork() || s.isDown[node] && m.HasLongDaemonOutage)
}

func (g *generator) generateMembershipSteps() {
	c := &g.current
	primary, secondary := c.primary, 1-c.primary
	if c.delayed.kind != noRequest && c.isServing() {
		description := "a delayed " + requestNames[c.delayed.kind] + " of an ended connection is executed on"
		g.addAutomatic(description, primary, g.executeDelayedRequest)
	}
	if c.isConnected {
		g.addFault("the link is cut at", secondary, g.endConnection)
		if c.areBothListed {
			g.addCommand("switchover --role-only to", secondary, g.moveRole)
			g.addFault("the disk fails, and the role moves away from", primary, func(s *state) {
				g.moveRole(s)
				s.areBothListed = false
			})
			g.addFault("the disk fails on the secondary", secondary, func(s *state) { s.areBothListed = false })
		} else {
			g.addAutomatic("resync and readmission of", secondary, g.readmitSecondary)
		}
		return
	}
	if !c.isDown[0] && !c.isDown[1] {
		g.addAutomatic("the link connects to", secondary, func(s *state) {
			s.isConnected, s.needsPeer = true, [2]bool{}
			if split := s.splitEntry; split.exists && g.has(JoinTakesLaterEntry) {
				s.replicas[1-split.node][split.volume], s.splitEntry = s.replicas[split.node][split.volume], splitEntry{}
			}
			s.isStopped[secondary] = s.isStopped[primary] && g.has(StopInCatalog)
			if g.has(FenceConnections) {
				s.dropDelayedRequest()
			}
		})
	}
	if c.areBothListed && !c.isDown[primary] && !c.needsPeer[primary] {
		g.addAutomatic("the primary excludes", secondary, func(s *state) { s.areBothListed = false })
	}
	if c.isDown[secondary] || !g.mayTimeOut(c, primary) {
		return
	}
	if c.areBothListed && !c.needsPeer[secondary] {
		g.addAutomatic("the role is taken over by", secondary, func(s *state) {
			g.moveRole(s)
			s.areBothListed = false
			g.takeOverVMs(s)
		})
	} else if c.isDown[primary] {
		g.addCommand("promote --force on", secondary, g.forcePromotion)
	}
}

func (m *Model) readmitSecondary(s *state) {
	if !m.has(ResyncAttachments) {
		// A listed pair has one record, so the secondary's stale one shows through a switchover.
		for volume := range m.VolumeCount {
			s.replicas[1-s.primary][volume].content = s.getRecords()[volume].content
		}
		m.moveRole(s)
	}
	s.areBothListed = true
}

func (m *Model) forcePromotion(s *state) {
	m.moveRole(s)
	s.areBothListed = false
	s.mustStayOff = s.mustStayOff && s.isStopped[s.primary]
	s.cancelSaves()
	for volume := range m.VolumeCount {
		record := &s.getRecords()[volume]
		for node := range s.instances {
			vm := &s.instances[node]
			vm.isReplaced = vm.isReplaced || vm.hasUsedDisk && record.content < s.acknowledged[volume]
			vm.mayBeKilled = vm.phase != absent
		}
		*record = volumeRecord{content: record.content}
		s.acknowledged[volume] = min(s.acknowledged[volume], record.content)
	}
	s.instances[s.primary] = instance{} // on_demote runs before the node serves.
	s.hasPendingPromotion[s.primary] = !m.has(RestartFromTable)
}

// takeOverVMs ends the attachments of the silent secondary.
func (m *Model) takeOverVMs(s *state) {
	secondary := 1 - s.primary
	s.instances[secondary].mayBeKilled = s.instances[secondary].phase != absent
	for volume := range m.VolumeCount {
		if record := &s.getRecords()[volume]; record.isAttached && record.node == secondary {
			m.endAttachment(record)
		}
	}
	if !m.has(RestartFromTable) && s.lastNode == secondary {
		s.hasPendingPromotion[s.primary], s.lastNode = true, s.primary
	}
}
