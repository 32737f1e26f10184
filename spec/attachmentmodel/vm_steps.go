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
				g.addFault("the primary crashes during the "+name+" of the VM on", node, func(s *state) {
					g.interruptRequest(s, node, volume)
				})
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
	if vm.isSuspended || vm.request.kind != noRequest {
		return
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
	if c.isConnected && c.instances[1-node].phase == absent {
		g.addCommand("the operator migrates the VM from", node, func(s *state) {
			s.instances[node].phase, s.instances[1-node].phase = saving, standby
			s.submitRequest(node, saveRequest, 0)
		})
	}
}

func (g *generator) generateRestartSteps() {
	c := &g.current
	if !c.isServing() {
		return
	}
	primary, secondary := c.primary, 1-c.primary
	mayStart := !c.isOff && c.instances[primary].phase == absent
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
		g.bootVM(s, primary)
	})
}
