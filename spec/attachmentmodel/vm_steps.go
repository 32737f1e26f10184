package attachmentmodel

func (g *generator) generateVMSteps(node uint8) {
	c := &g.current
	vm, other := &c.instances[node], &c.instances[1-node]
	hasPath := c.reachesPrimary(node)
	if vm.request.kind != noRequest && hasPath {
		name := requestNames[vm.request.kind]
		switch vm.status {
		case pending:
			g.addAutomatic("the primary executes the "+name+" of the VM on", node, func(s *state) {
				g.executeCurrentRequest(s, node)
			})
			for volume := range g.VolumeCount {
				splits := []splitEntry{{}}
				if c.areBothListed && !c.splitEntry.exists {
					splits = append(splits, splitEntry{true, 0, volume}, splitEntry{true, 1, volume})
				}
				for _, split := range splits {
					g.addFault("the primary crashes during the "+name+" of the VM on", node, func(s *state) {
						g.interruptRequest(s, node, volume, split)
					})
				}
			}
		case granted:
			g.addAutomatic("the "+name+" succeeds on", node, func(s *state) { g.deliverReply(s, node) })
		case refused:
			g.addAutomatic("the "+name+" is refused, and the VM is killed on", node, func(s *state) {
				g.deliverReply(s, node)
			})
		}
	}
	switch vm.phase {
	case absent:
		if hasPath {
			g.addCommand("the operator boots the VM on", node, func(s *state) { g.bootVM(s, node) })
		}
		if hasPath && node == c.primary && c.isStopped[node] {
			g.addCommand("vms start runs on", node, func(s *state) {
				s.isStopped[node], s.mustStayOff = false, false
				s.isStopped[1-node] = s.isStopped[1-node] && !s.isConnected
			})
		}
		if hasPath && c.saveFile.proof[0] != 0 {
			g.addCommand("the operator restores the save on", node, func(s *state) {
				s.startClaim(node, s.allocateID(), s.saveFile)
			})
		}
	case standby:
		g.addAutomatic("the standby exits on", node, func(s *state) { s.instances[node] = instance{} })
	case saved:
		g.addAutomatic("the source resumes on", node, func(s *state) { s.startClaim(node, vm.token, vm.savedState) })
		if vm.savesToFile && hasPath {
			g.addAutomatic("the saved VM exits on", node, func(s *state) {
				s.isOff = s.isOff || g.holdsVolumes(s, vm.token, g.getVolumeMask())
				s.instances[node] = instance{}
			})
		} else if !vm.savesToFile && (other.phase == claiming || other.phase == running) {
			g.addAutomatic("the source exits on", node, func(s *state) { s.instances[node] = instance{} })
		}
	case running:
		g.generateRunningVMSteps(node)
	}
}

func (g *generator) generateRunningVMSteps(node uint8) {
	c := &g.current
	vm := &c.instances[node]
	hasPath := c.reachesPrimary(node)
	switch {
	case hasPath && g.has(CheckBeforeResume) && !g.holdsVolumes(c, vm.token, vm.heldVolumes):
		g.addAutomatic("the VM without a current token is killed on", node, func(s *state) { s.killVM(node) })
	case hasPath && vm.isSuspended:
		g.addAutomatic("on_quorum resumes the VM on", node, func(s *state) { s.instances[node].isSuspended = false })
	case !hasPath && !c.isDown[node]:
		g.addAutomatic("on_quorum suspends the VM on", node, func(s *state) { s.instances[node].isSuspended = true })
	}
	if vm.isPaused {
		g.generatePausedVMSteps(node)
	}
	if !vm.isOnNetwork() || vm.request.kind != noRequest {
		return
	}
	if !c.isDown[node] {
		g.addFault("the daemon crashes, and the VM is paused on", node, func(s *state) {
			g.stopDaemon(s, node)
			s.instances[node].isPaused, s.instances[node].hasRunningQueue = true, g.has(StoredRunningQueue)
		})
	}
	for volume := range g.VolumeCount {
		g.addAutomatic("the guest submits a read on", node, func(s *state) {
			s.submitRequest(node, readRequest, volume)
		})
		if c.writeCount < g.WriteCount {
			g.applyStep("the guest submits a write on", node, false, func(s *state) {
				s.submitRequest(node, writeRequest, volume)
			})
		}
	}
	if !hasPath {
		return
	}
	g.addCommand("the operator saves the VM on", node, func(s *state) {
		s.instances[node].phase, s.instances[node].savesToFile = saving, true
		s.submitRequest(node, saveRequest, 0)
	})
	if c.instances[1-node].phase == absent {
		g.addCommand("vms stop ends the VM on", node, func(s *state) { g.stopVM(s, node) })
	}
	if c.isConnected && c.instances[1-node].phase == absent {
		g.addCommand("the operator migrates the VM from", node, func(s *state) {
			s.instances[node].phase, s.instances[1-node].phase = saving, standby
			s.submitRequest(node, saveRequest, 0)
		})
	}
}

func (g *generator) generatePausedVMSteps(node uint8) {
	c := &g.current
	if !c.reachesPrimary(node) || !g.holdsVolumes(c, c.instances[node].token, c.instances[node].heldVolumes) {
		return
	}
	g.addAutomatic("the paused VM continues on", node, func(s *state) {
		s.instances[node].isPaused, s.instances[node].hasRunningQueue = false, false
	})
	if !c.instances[node].hasRunningQueue {
		g.addCommand("the operator saves the paused VM on", node, func(s *state) { s.violation = brokenQueueSaved })
	}
}

// stopVM stores the stop on each node that is connected to the primary, and then ends the VM on node.
func (m *Model) stopVM(s *state, node uint8) {
	s.isStopped[s.primary], s.mustStayOff, s.instances[node] = true, true, instance{}
	if s.isConnected && m.has(StopInCatalog) {
		s.isStopped[1-s.primary] = true
	}
}

func (g *generator) generateRestartSteps() {
	c := &g.current
	if !c.isServing() {
		return
	}
	primary, secondary := c.primary, 1-c.primary
	mayStart := !c.isOff && !c.isStopped[primary] && c.instances[primary].phase == absent
	g.addAutomatic("exited attachments are ended on", primary, g.endExitedAttachments)
	if g.mayTimeOut(c, secondary) {
		g.addAutomatic("takeover_timeout expires for", secondary, g.takeOverVMs)
	}
	if c.hasPendingPromotion[primary] {
		g.addAutomatic("on_promote runs on", primary, func(s *state) {
			s.hasPendingPromotion[primary] = false
			if mayStart {
				g.bootVM(s, primary)
			}
		})
	}
	if !g.has(RestartFromTable) || !mayStart {
		return
	}
	for volume := range g.VolumeCount {
		if c.getRecords()[volume].isAttached {
			return
		}
	}
	hasPeerProcess := c.isConnected && c.instances[secondary].phase != absent
	if g.has(RestartChecksPeer) && hasPeerProcess || !c.isConnected && !g.mayTimeOut(c, secondary) {
		return
	}
	g.addAutomatic("the VM is restarted on", primary, func(s *state) {
		if !s.isConnected {
			g.takeOverVMs(s)
		} else if vm := s.instances[secondary]; vm.phase == claiming && !vm.mayBeKilled {
			s.violation = needlessRestart
		}
		if s.mustStayOff {
			s.violation = stoppedVMStarted
		}
		g.bootVM(s, primary)
	})
}
