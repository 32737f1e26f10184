# 0, 1: the least number of spinning workers on the primary and the secondary
after(L+'policy.go','func (p *policy) getSpinDeadline(','if index < tune.Node(0) { return p.activeAt+time.Millisecond }')
sub(L+'policy.go','return max(1, int(math.Ceil(','return max(1, tune.Node(0), int(math.Ceil(')
# 2, 3: the largest payload in KiB
sub(RP+'payload_path.go','len(w.Data) <= s.options.MaxPayloadSize && r.writeBack.gain.exceedsCost(count, r.pending.Len()-1, s.writeGap.getMean())','len(w.Data) <= s.options.MaxPayloadSize && r.writeBack.gain.exceedsCost(count, r.pending.Len()-1, s.writeGap.getMean())\nif v := tune.Node(2); v != 0 { isUseful = len(w.Data) <= v<<10 }')
# 4, 5: batches in flight
sub(W+'pipeline.go','p.inFlight.Len() < maxInFlightCount {','p.inFlight.Len() < cmp.Or(tune.Node(4), maxInFlightCount) {')
# 6, 7: the image write does not wait for the record (unsafe: a bound)
sub(RP+'write.go','if faultpoint.IsActive("write-before-record-commit") {','if tune.Node(6) != 0 && len(w.Sums) > 8 && !w.overlapsPayload {')
# 8: the slack of a large write's record
sub(P+'primary.go','op.write.Slack = largeWriteSlack','op.write.Slack = tune.Or(8, largeWriteSlack, time.Microsecond)')
# 9: the depth of a write-back step
sub(RP+'write_back.go','w.opCount < factor*writeBackDepth','w.opCount < min(32, factor*tune.Or(9, writeBackDepth, 1))')
# 10: a large write over a payload is not logged (unsafe: a bound)
after(RP+'write.go','w.overlapsPayload, w.path = r.Image','if tune.On(10) && len(w.Sums) > 8 { tune.Add(20, tune.Now(), 0) }')
# 11: a scan reads in steps of this many KiB, and 12 sleeps between them
sub(S+'file.go','func (r *request) readAndProcess() {\n\tr.perform()','''func (r *request) readAndProcess() {
if step := tune.Get(11)<<10; step > 0 {
 for o := 0; o < len(r.op.Data) && r.err == nil; o += step { r.err = r.file.descriptor.perform(&Op{Kind: Read, Offset: r.op.Offset+int64(o), Data: r.op.Data[o:min(o+step, len(r.op.Data))]}) }
} else { r.perform() }''')
# 13: the delay of a write-back in ms
sub(RP+'write_back.go','delay := writeBackDelay','delay := tune.Or(13, writeBackDelay, time.Millisecond)')
# 14: yield between turns after this many µs; 15: and after a submission
C='internal/base/cpu/'
after(C+'cpu.go','type Spinner struct {','YieldedAt time.Duration\nslice, sliceThread int')
sub(C+'cpu.go','\tnow := ReadClock()\n\tswitch {','\tnow := ReadClock()\ns.YieldedAt = now\nif now-before > 5000 { tune.Add(14, tune.Now()-int32((now-before)/100), 0) }\n\tswitch {')
sub(L+'worker.go','if w.spinner.IsRescheduleDue(w.now) {','if w.spinner.IsRescheduleDue(w.now) || tune.On(14) && w.now-w.spinner.YieldedAt > time.Duration(tune.Get(14))*1000 || tune.On(15) && hasFinalCalls {')
# 16: displacedAfter
sub(C+'cpu.go','now-before <= displacedAfter','now-before <= tune.Or(16, displacedAfter, time.Microsecond)')
# 17: no placement
sub(C+'placement.go','return spare, p.mayRestrict &&','return spare, !tune.On(17) && p.mayRestrict &&')
# 18: yieldInterval
sub(L+'worker.go','yieldTime := w.now + yieldInterval/4','yieldTime := w.now + tune.Or(18, yieldInterval, time.Microsecond)/4')
sub(L+'worker.go','yieldTime = w.now + yieldInterval','yieldTime = w.now + tune.Or(18, yieldInterval, time.Microsecond)')
# 19: the slice of a worker in µs, or -1 for SCHED_BATCH
sub(C+'cpu.go','p.reserve(&s.reservation, unix.Gettid())','''id := unix.Gettid(); p.reserve(&s.reservation, id)
if v := tune.Get(19); v != s.slice || v != 0 && id != s.sliceThread {
 if s.sliceThread != 0 { unix.SchedSetAttr(s.sliceThread, &unix.SchedAttr{}, 0) }
 a := unix.SchedAttr{Runtime: uint64(max(v, 0))*1000}; if v < 0 { a.Policy = unix.SCHED_BATCH }
 unix.SchedSetAttr(0, &a, 0); s.slice, s.sliceThread = v, id }''')
# 20: requests in one io_submit
sub(S+'aio.go','min(len(remaining), submitBatchSize)','min(len(remaining), tune.Or(20, submitBatchSize, 1))')
# 21, 22: the log's batchDelay
sub(W+'queue.go','batchDelay+slack,','batchDelay+slack+time.Duration(tune.Node(21))*1000,')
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
# 26: a placement sets only the affinities that have changed, and yields
sub(C+'placement.go','\t\t\tp.placeThreadLocked(threadID)\n\t\t\tp.mutex.Unlock()','\t\t\tp.placeThreadLocked(threadID)\n\t\t\tp.mutex.Unlock()\nif tune.On(26) { unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }')
after(C+'placement.go','func (p *placement) update(','defer tune.Add(15, tune.Now(), 0)')
after(C+'placement.go','func (p *placement) relocate(','defer tune.Add(16, tune.Now(), 0)')
before(C+'placement.go','r.threadID, r.threadTime = threadID, 0','defer tune.Add(17, tune.Now(), 0)')
# 27: the link's sendDelay; 28: the slack of a loop after a bulk turn
sub(P+'link.go','PostDeferrable(sendDelay,','PostDeferrable(tune.Or(27, sendDelay+100*time.Microsecond, time.Microsecond)-100*time.Microsecond,')
# 28: the least payload on a lane in KiB
sub(P+'link.go','len(payload) >= minLanePayload','len(payload) >= tune.Or(28, minLanePayload, 1024)')
# 29: the most workers beside bulk turns
sub(L+'group.go','min(g.busyCount+1, maxBulkWorkerCount)','min(g.busyCount+1, tune.Or(29, maxBulkWorkerCount, 1))')
sub(L+'group.go','min(g.bulkCount+1, maxBulkWorkerCount)','min(g.bulkCount+1, tune.Or(29, maxBulkWorkerCount, 1))')
# 30: chunks of this many KiB
sub('internal/serve/vhostuser/request.go','parent.length-parent.submittedLength)\n','parent.length-parent.submittedLength)\nif c.Op == block.OpWrite && tune.On(30) && c.Offset%4096 == 0 { c.Length = min(c.Length, int64(tune.Get(30))<<10) }\n')
# 31: the load of a worker beyond the first, in percent
sub(L+'policy.go','\treturn max(1, tune.Node(0),','if load := smallLoad+bulkLoad*min(bulkLoad, 1); tune.On(31) && load > 1.3 { return int(math.Ceil(load*100/float64(tune.Get(31)))) }\n\treturn max(1, tune.Node(0),')
after('internal/daemon/node/runtime.go','func tuneRuntime() {','tune.ProfileMemory()')
