package recoverymodel

import "twindisk/internal/mirror/recovery"

// checkDecision returns the outcome at which a decision of table B ends a history, or "".
func (s *state) checkDecision(decision recovery.OpenDecision) string {
	chosen, h := toContent(decision.Sum), &s.history
	isFalseTear := decision.Action == recovery.AcceptTorn && chosen.isWholeVersion() && h.faultCount < 2
	hasMediaFault := h.damageCount+h.readErrorCount > 0 || h.hasReplacedImage || h.hasWriteOverMismatch
	hasIntactCopy := s.hasListedNode(func(n *node) bool {
		actual, isReadable := n.read()
		return isReadable && actual.isWholeVersion() && s.guest.permits(actual)
	})
	switch {
	case (decision.Action == recovery.MarkBad || isFalseTear) && !s.hasStorageFault():
		return FalseReport
	case decision.Action == recovery.MarkBad || s.guest.permits(chosen):
		return ""
	case hasMediaFault && !hasIntactCopy && !s.guest.isSealed:
		return LimitDamageUnderOpenRecord
	default:
		return "" // The next read is wrong.
	}
}

// checkRead returns the outcome at which a read ends a history, or "".
func (s *state) checkRead(decision recovery.ClosedDecision) string {
	switch {
	case decision.Action == recovery.FailRead:
		return s.checkFailedRead()
	case !s.guest.permits(toContent(decision.Sum)):
		return s.classifyWrongRead(toContent(decision.Sum))
	case decision.Action == recovery.ReportUndecided && !s.history.isClass2:
		return UndecidedInClass1
	case decision.NeedsReport && !s.hasStorageFault():
		return FalseReport
	default:
		return ""
	}
}

func (s *state) checkFailedRead() string {
	expected := s.getExpected(s.getPrimary())
	switch {
	case !s.hasStorageFault():
		return FailedRead
	case !s.history.isClass2 && !s.guest.isLeftOpen:
		return FailedReadInClass1
	case s.hasListedNode(func(n *node) bool { return n.hasContent(expected) && s.getExpected(n) == expected }):
		return IntactCopyRefused
	default:
		return ""
	}
}

func (s *state) classifyWrongRead(actual content) string {
	switch {
	case s.history.hasRestoredSoleNode && actual&^s.guest.allowedSinceFlush == 0:
		return LimitUnflushedWrite
	case !s.hasStorageFault():
		return WrongRead
	case !s.history.isClass2:
		return WrongReadInClass1
	default:
		return WrongReadInClass2
	}
}
