package bufferpool

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"twindisk/internal/base/block"
	"twindisk/test/simulation/world"
)

func newTestPool(t *testing.T, seed uint64, sizeBytes int64) (*world.World, *world.Process, *Pool) {
	pool, err := New(sizeBytes)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, pool.Close()) })
	w := world.New(seed, world.DefaultConfig())
	return w, w.Hosts[0].StartProcess(), pool
}

func isAligned(buffer []byte) bool { return uintptr(unsafe.Pointer(&buffer[0]))%block.Size == 0 }

func TestRandomClaimsAreExclusiveOrderedAndReturned(t *testing.T) {
	for seed := range uint64(20) {
		w, process, pool := newTestPool(t, seed, int64(seed%2)*16<<20)
		isInUse, unansweredCount := map[*byte]bool{}, 0
		var accounts []*Account
		for range 4 {
			executor, lastGranted := process.NewExecutor(), -1
			account := pool.NewAccount(executor)
			accounts = append(accounts, account)
			for index := range 200 {
				claim, isGranted := &Claim{Size: []int{0, 4096, 12288, MaxBufferSize}[w.Random.IntN(4)]}, false
				claim.OnGrant = func() {
					require.Greater(t, index, lastGranted)
					require.LessOrEqual(t, account.usedBytes, accountQuota)
					lastGranted, isGranted = index, true
					unansweredCount--
					var address *byte
					if claim.Size > 0 {
						address = &claim.Buffer[0]
						require.True(t, len(claim.Buffer) >= claim.Size && isAligned(claim.Buffer) && !isInUse[address])
					}
					isInUse[address] = true
					executor.After(w.DrawDelay(world.Delay{Max: time.Millisecond}), func() {
						isInUse[address] = false
						account.Release(claim)
					})
				}
				unansweredCount++
				executor.Post(func() {
					if account.Acquire(claim) {
						claim.OnGrant()
					} else if w.DrawBool(0.3) {
						executor.After(w.DrawDelay(world.Delay{Max: 50 * time.Millisecond}), func() {
							if !isGranted {
								unansweredCount--
								account.Release(claim)
							}
						})
					}
				})
			}
		}
		w.RunFor(time.Minute)
		usedBytes, _ := pool.GetUsage()
		require.Zero(t, unansweredCount)
		require.Zero(t, usedBytes)
		for _, account := range accounts {
			require.True(t, account.IsIdle())
		}
	}
}

// With one buffer, a volume with a long queue does not delay another's single claim by that queue.
func TestAdmissionIsRoundRobin(t *testing.T) {
	w, process, pool := newTestPool(t, 1, 0)
	var grants string
	addClaims := func(name string, count int) {
		executor := process.NewExecutor()
		account := pool.NewAccount(executor)
		for range count {
			claim := &Claim{Size: block.Size}
			claim.OnGrant = func() {
				grants += name
				executor.After(time.Second, func() { account.Release(claim) })
			}
			if account.Acquire(claim) {
				claim.OnGrant()
			}
		}
	}
	addClaims("a", 6)
	addClaims("b", 2)
	w.RunFor(time.Minute)
	require.Equal(t, "aababaaa", grants)
}

func TestAllocateAligned(t *testing.T) {
	for _, size := range []int{1, block.Size, MaxBufferSize} {
		buffer := AllocateAligned(size)
		require.True(t, isAligned(buffer) && len(buffer) == size)
	}
}

func TestTakenBufferStaysInUseUntilItIsPut(t *testing.T) {
	_, process, pool := newTestPool(t, 0, 16<<20)
	account, claim := pool.NewAccount(process.NewExecutor()), &Claim{Size: block.Size}
	require.True(t, account.Acquire(claim))
	buffer := account.TakeBuffer(claim)
	require.True(t, account.IsIdle())
	usedBytes, _ := pool.GetUsage()
	require.EqualValues(t, block.Size, usedBytes)
	pool.Put(buffer)
	usedBytes, _ = pool.GetUsage()
	require.Zero(t, usedBytes)
}

func TestPopPrefersTheBufferThatItsCPUReleased(t *testing.T) {
	var class sizeClass
	for index, cpuIndex := range []int{3, 1, 2, 1, 2} {
		class.free = append(class.free, freeBuffer{[]byte{byte(index)}, cpuIndex})
	}
	require.Equal(t, []byte{3}, class.pop(1))
	require.Equal(t, []byte{1}, class.pop(1))
	require.Equal(t, []byte{0}, class.pop(1))
	require.Equal(t, []byte{4}, class.pop(2))
}
