package bufferpool

import (
	"math"
	"slices"

	"twindisk/internal/base/block"
	"twindisk/internal/base/eventloop"
)

// accountQuota bounds one volume's bytes in flight, so that a busy or stalled
// volume leaves most of the pool, and of the disk's queue, to the others.
const accountQuota = 2 << 20

// A flush waits for every write before it. So a volume may have only minClaimLimit requests in flight
// after a flush, and one more for each claimsPerIncrease that it then makes without another.
const minClaimLimit, claimsPerIncrease = 32, 16

// unbufferedCost allows an account 64 requests without a buffer. The pool does not bound their memory.
const unbufferedCost = accountQuota / 64

// Claim is a request for one buffer.
type Claim struct {
	// Size is at most MaxBufferSize. A claim of size 0 gets no buffer, and counts
	// as unbufferedCost against the quota.
	Size int
	// Buffer has at least Size bytes from the grant until Release.
	Buffer []byte
	// OnGrant is called when a claim for which Acquire returned false is granted.
	OnGrant func()

	granted bool
}

func (c *Claim) getCost() int {
	if c.Size == 0 {
		return unbufferedCost
	}
	return max(c.Size, block.Size)
}

// Account grants one volume's claims in FIFO order. Only its executor may use it.
type Account struct {
	pool             *Pool
	executor         eventloop.Executor
	usedBytes, quota int
	// grantedCount counts the claims in flight, and unflushedCount those that were granted since ResetWindow.
	grantedCount, unflushedCount int
	queue                        []*Claim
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
	account.quota, account.unflushedCount = math.MaxInt, math.MaxInt/2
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
		a.grantedCount--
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

// ResetWindow follows a flush.
func (a *Account) ResetWindow() { a.unflushedCount = 0 }

func (a *Account) hasRoom(claim *Claim) bool {
	return a.usedBytes+claim.getCost() <= a.quota && a.grantedCount < minClaimLimit+a.unflushedCount/claimsPerIncrease
}

func (a *Account) tryGrant(claim *Claim) bool {
	if a.awaitsPool || !a.hasRoom(claim) {
		return false
	}
	if claim.Size > 0 && claim.Buffer == nil {
		if claim.Buffer = a.pool.take(claim.Size, a); claim.Buffer == nil {
			a.awaitsPool = true
			return false
		}
	}
	a.usedBytes += claim.getCost()
	a.grantedCount++
	a.unflushedCount++
	claim.granted = true
	return true
}

func (a *Account) acceptBuffer() {
	buffer := a.handedOver
	a.handedOver, a.awaitsPool = nil, false
	// The claim that waited may have been cancelled since.
	if len(a.queue) > 0 && a.queue[0].Size > 0 && a.hasRoom(a.queue[0]) &&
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
