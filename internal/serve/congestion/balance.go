package congestion

import "sync/atomic"

const (
	// burstAllowance is the cost by which a volume may exceed the shallow requests of the others before its windows apply.
	burstAllowance = 1 << 20
	// No window applies while the node's deep requests cost more than maxCostRatio times as much as those. That
	// comparison has a hysteresis of maxContention.
	maxCostRatio, maxContention = 256, 16 << 20
	// After a request has waited or found a deep queue, its volume's next deepSpan of cost counts as deep.
	deepSpan = 1 << 20
	// deepBatchCost spares a saturated node an atomic addition for each request.
	deepBatchCost = 512 << 10
)

// Domain sums the requests of one node's volumes. It is safe for concurrent use, and its zero value is ready.
type Domain struct{ shallowCost, deepCost atomic.Int64 }

// balance compares one volume's requests with those of its Domain.
type balance struct {
	domain *Domain
	// seenShallowCost and seenDeepCost are the parts of the domain's sums that update must not apply.
	seenShallowCost, seenDeepCost int64
	// Other volumes' shallow requests raise allowance and contention. This volume's requests lower the first, and all deep ones the second.
	allowance, contention              int64
	remainingDeepSpan, unpublishedCost int64
}

// update applies the requests of the domain since the previous call.
func (b *balance) update() {
	shallowCost, deepCost := b.domain.shallowCost.Load()-b.seenShallowCost, b.domain.deepCost.Load()-b.seenDeepCost
	b.seenShallowCost, b.seenDeepCost = b.seenShallowCost+shallowCost, b.seenDeepCost+deepCost
	b.allowance = min(b.allowance+shallowCost, burstAllowance)
	b.contention = min(max(b.contention+maxCostRatio*shallowCost-deepCost, -maxContention), maxContention)
}

// isExempt reports that the volume is far from waiting for a window.
func (b *balance) isExempt() bool { return b.contention <= 0 || b.allowance > burstAllowance/2 }

func (b *balance) markDeep() { b.remainingDeepSpan = deepSpan }

// charge counts one request of the volume.
func (b *balance) charge(cost int64) {
	b.allowance = max(b.allowance-cost, -burstAllowance)
	if b.remainingDeepSpan <= 0 {
		b.domain.shallowCost.Add(cost)
		b.seenShallowCost += cost
		return
	}
	b.remainingDeepSpan, b.unpublishedCost = b.remainingDeepSpan-cost, b.unpublishedCost+cost
	if b.unpublishedCost >= deepBatchCost {
		b.domain.deepCost.Add(b.unpublishedCost)
		b.unpublishedCost = 0
	}
}
