C='internal/base/cpu/'
# 0, 1: the least number of spinning workers on the primary and the secondary
after(L+'policy.go','func (p *policy) getSpinDeadline(','if index < tune.Node(0) { return p.activeAt+time.Millisecond }')
# 2, 3: the largest payload in KiB
sub(RP+'payload_path.go','len(w.Data) <= s.options.MaxPayloadSize && r.writeBack.gain.exceedsCost(count, r.pending.Len()-1, s.writeGap.getMean())','len(w.Data) <= s.options.MaxPayloadSize && r.writeBack.gain.exceedsCost(count, r.pending.Len()-1, s.writeGap.getMean())\nif v := tune.Node(2); v != 0 { isUseful = len(w.Data) <= v<<10 }')
# 17: no placement
sub(C+'placement.go','return spare, p.mayRestrict &&','return spare, !tune.On(17) && p.mayRestrict &&')
# 23: a second pool on populated huge pages
B='internal/base/bufferpool/pool.go'
sub(B,'type Pool struct {','type Pool struct {\nhuge *Pool')
sub(B,'func New(sizeBytes int64) (*Pool, error) {','''func New(sizeBytes int64) (*Pool, error) { p, err := newPool(sizeBytes); if err == nil { p.huge, _ = newPool(sizeBytes); unix.Madvise(p.huge.memory, unix.MADV_HUGEPAGE); unix.Madvise(p.huge.memory, unix.MADV_POPULATE_WRITE) }; return p, err }
func newPool(sizeBytes int64) (*Pool, error) {''')
after(B,'func (p *Pool) take(','if p.huge != nil && tune.On(23) { return p.huge.take(size, account) }')
after(B,'func (p *Pool) Put(','if p.huge != nil && uintptr(unsafe.Pointer(&buffer[0]))-uintptr(unsafe.Pointer(&p.huge.memory[0])) < uintptr(len(p.huge.memory)) { p.huge.Put(buffer); return }')
# 24, 25: write-back waits while more than N-1 requests are in flight; -1 pauses it (a bound)
sub(S+'aio.go','c.usedSlotCount.Add(1)','tune.InFlight.Store(c.usedSlotCount.Add(1))')
sub(S+'aio.go','c.usedSlotCount.Add(-1)','tune.InFlight.Store(c.usedSlotCount.Add(-1))')
before(RP+'write_back.go','token, start := r.Image.Stall.Begin()','''for i := 0; i < 8 && tune.Node(24) > 0 && int(tune.InFlight.Load()) >= tune.Node(24); i++ { t.Sleep(60*time.Microsecond) }
for i := 0; i < 20 && tune.Node(24) < 0; i++ { t.Sleep(3*time.Millisecond) }''')
sub(RP+'write_back.go','blockCount < factor*stepBlockCount','blockCount < factor*max(stepBlockCount, 3*tune.Get(9))')
# 31: no further worker beside bulk turns
sub(L+'policy.go','if bulkLoad < minMixedBulkLoad','if tune.On(31) || bulkLoad < minMixedBulkLoad')
# 33: no rescheduling during a collection
after('internal/daemon/node/runtime.go','func tuneRuntime() {','tune.ProfileMemory()\ntune.Collect()')
sub('internal/daemon/node/node.go','runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + eventloop.SpareProcessorCount)','runtime.GOMAXPROCS(tune.Env("DP_PROCS", runtime.GOMAXPROCS(0) + eventloop.SpareProcessorCount))')
sub(C+'cpu.go','\t\trescheduleLocally()','if !tune.On(33) || !tune.Collecting.Load() { rescheduleLocally() }')
sub(C+'runtime.go','\trescheduleLocally() //','if !tune.On(33) || !tune.Collecting.Load() { rescheduleLocally() } //')
