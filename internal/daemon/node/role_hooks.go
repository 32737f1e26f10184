package node

import (
	"twindisk/internal/control/export"
	"twindisk/internal/serve/holder"
)

// This file decides what a role change does to the node's VMs.

// doVMsFollowRole reports that a demotion fences this node's clients. Any goroutine may call it, and it does not block.
func (f *frontend) doVMsFollowRole() bool { return true }

// areGuestsSuspended means that forwarded requests may be held without a timeout. Any goroutine may call it.
func (f *frontend) areGuestsSuspended() bool { return f.hooks.AreGuestsSuspended() }

func (f *frontend) newHolderHost() holder.Host { return f.tokens.host }

// notifyDemotion precedes the fencing of the clients, if there is one. It also runs when the node starts as the secondary.
func (f *frontend) notifyDemotion(set export.Set) {
	f.logger.Info("this node is the secondary")
	f.hooks.NotifyDemoted(set.Term)
}

// notifyPromotion follows the creation of the sockets.
func (f *frontend) notifyPromotion(set export.Set) {
	f.logger.Info("this node serves as the primary", "promotion_term", set.PromotionTerm)
	f.stopStaleGuests()
	f.StartGuests()
}

// StopGuests implements pair.Frontend.
func (f *frontend) StopGuests() error {
	f.mutex.Lock()
	term := f.exports.Term
	f.hasStoppedGuests = true
	f.stopWatchingGuestsLocked()
	for _, server := range f.servers {
		server.registry.SetExpectsRestart(len(f.config.OnDemote) > 0)
	}
	f.mutex.Unlock()
	return f.hooks.StopGuests(term)
}

// StartGuests implements pair.Frontend.
func (f *frontend) StartGuests() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hasStoppedGuests = false
	if f.exports.PromotionTerm == 0 {
		return
	}
	f.hooks.NotifyPromoted(f.exports.Term, f.getPromotionOffStateLocked())
	f.watchStoppingGuestsLocked()
}
