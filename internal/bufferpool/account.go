package bufferpool

import (
	"math"
	"slices"

	"twindisk/internal/block"
	"twindisk/internal/eventloop"
)

// accountQuota bounds one volume's bytes in flight, so that a busy or stalled
// volume leaves most of the pool, and of the disk's queue, to the others.
const accountQuota = 2 << 20

// Claim is a request for one buffer.
type Claim struct {
	// Size is at most MaxBufferSize. A claim of size 0 gets no buffer, and counts
	// as one block against the quota, which bounds the number of requests.
	Size int
	// Buffer has at least Size bytes from the grant until Release.
	Buffer []byte
	// OnGrant is called when a claim for which Acquire returned false is granted.
	OnGrant func()

	granted bool
}

func (c *Claim) getCost() int { return max(c.Size, block.Size) }

// Account grants one volume's claims in FIFO order. Only its executor may use it.
type Account struct {
	pool             *Pool
	executor         eventloop.Executor
	usedBytes, quota int
	queue            []*Claim
	// awaitsPool is true while the account is in one of the pool's waiter queues.
	awaitsPool     bool
	handedOver     []byte
	grantScheduled bool
	onHandOver     func()
	onRelease      func()
}

// NewAccount returns an account whose callbacks run on executor.
func (p *Pool) NewAccount(executor eventloop.Executor) *Account {
	account := &Account{pool: p, executor: executor, quota: accountQuota}
	account.onHandOver = account.acceptBuffer
	account.onRelease = func() {
		account.grantScheduled = false
		account.grantQueued()
	}
	return account
}

// NewUnlimitedAccount is NewAccount without a quota, for claims that another node's account has bounded.
func (p *Pool) NewUnlimitedAccount(executor eventloop.Executor) *Account {
	account := p.NewAccount(executor)
	account.quota = math.MaxInt
	return account
}

// Acquire grants claim and returns true, or queues it.
func (a *Account) Acquire(claim *Claim) bool {
	if len(a.queue) == 0 && a.tryGrant(claim) {
		return true
	}
	a.queue = append(a.queue, claim)
	return false
}

// Release returns the buffer of a granted claim, or cancels a queued one.
func (a *Account) Release(claim *Claim) {
	if !claim.granted {
		a.queue = slices.DeleteFunc(a.queue, func(queued *Claim) bool { return queued == claim })
	} else {
		a.usedBytes -= claim.getCost()
		if claim.Buffer != nil {
			a.pool.Put(claim.Buffer)
		}
		claim.Buffer, claim.granted = nil, false
	}
	if len(a.queue) > 0 && !a.grantScheduled {
		a.grantScheduled = true
		a.executor.Defer(a.onRelease)
	}
}

// IsIdle reports that the account neither holds nor awaits a buffer.
func (a *Account) IsIdle() bool { return a.usedBytes == 0 && !a.awaitsPool }

// TakeBuffer ends a granted claim, but leaves its buffer to the caller. Any goroutine may pass that to Pool.Put.
func (a *Account) TakeBuffer(claim *Claim) []byte {
	buffer := claim.Buffer
	claim.Buffer = nil
	a.Release(claim)
	return buffer
}

func (a *Account) tryGrant(claim *Claim) bool {
	if a.awaitsPool || a.usedBytes+claim.getCost() > a.quota {
		return false
	}
	if claim.Size > 0 && claim.Buffer == nil {
		if claim.Buffer = a.pool.take(claim.Size, a); claim.Buffer == nil {
			a.awaitsPool = true
			return false
		}
	}
	a.usedBytes += claim.getCost()
	claim.granted = true
	return true
}

func (a *Account) acceptBuffer() {
	buffer := a.handedOver
	a.handedOver, a.awaitsPool = nil, false
	// The claim that waited may have been cancelled since.
	if len(a.queue) > 0 && a.queue[0].Size > 0 && a.usedBytes+a.queue[0].getCost() <= a.quota &&
		a.pool.findClass(a.queue[0].Size) == a.pool.findClass(len(buffer)) {
		a.queue[0].Buffer = buffer
	} else {
		a.pool.Put(buffer)
	}
	a.grantQueued()
}

func (a *Account) grantQueued() {
	for len(a.queue) > 0 && a.tryGrant(a.queue[0]) {
		claim := a.queue[0]
		a.queue = slices.Delete(a.queue, 0, 1)
		claim.OnGrant()
	}
}
