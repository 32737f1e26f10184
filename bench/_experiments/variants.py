after(L+'policy.go','interval := max(p.meanInterval, 1)','if n := tune.Get(3-p.WakeLimit); n > 0 { return n }')
after(L+'policy.go','case p.isDense() && index < p.countLoadedWorkers():','if tune.On(3-p.WakeLimit) { return p.activeAt + time.Millisecond }')
after('internal/base/cpu/placement.go','p.isCrowded.Store(totalLoad','p.isCrowded.Store(false)')
C='internal/platform/socket/conn.go'
after(C,'\tdeferredFlush func()','cc int')
after(C,'func (c *Conn) send(data []byte) {','if n := tune.Get(2); n != c.cc { c.cc = n; _ = unix.SetsockoptString(c.fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, []string{"bbr", "reno", "cubic"}[n]) }')
after('internal/base/block/block.go','return min(remaining, MaxChunkSize-offset%Size)','if n := int64(tune.Get(4)); n > 0 && op == OpWrite { return min(remaining, n<<10-offset%Size) }',True)
after(P+'link.go','if queued := l.latestLane.queuedBytes;','if tune.On(4) { byteCount = laneTurnBytes }',True)
def repl(p,a,b):
    s=src.get(p) or open(R+'/'+p).read()
    if a not in s: print('no anchor',p,a)
    src[p]=s.replace(a,b,1)
after(L+'loop.go','\tgroup *Group','Class, id int')
after(L+'loop.go','l := &Loop{group: g}','loopCount++; l.id = loopCount')
src[L+'loop.go']+='\nvar loopCount int\n'
after('internal/control/pair/pair.go','p.linkExecutors = append(p.linkExecutors, options.NewExecutor())','p.linkExecutors[len(p.linkExecutors)-1].(*eventloop.Loop).Class = min(2, len(p.linkExecutors))')
after(L+'ready.go','func (q *readyQueue) take(','''if mode := tune.Get(5); mode != 0 || tune.On(8) {
 ws := w.group.workers; n := len(ws); best, bestRank := -1, 99
 for index, l := range q.loops {
  var home *worker
  switch {
  case l.Class == 2 || mode == 0:
   if home = l.worker; home != nil && home.state != polling { home = nil }
  case mode == 1 && l.Class == 1: home = ws[min(1, n-1)]
  case mode == 1: home = ws[0]
  case mode == 2 && l.Class == 0: home = ws[l.id%min(n,2)]
  }
  rank := 2
  if home != nil && home != w {
   if now-l.readyTime < tune.Or(6, handOverDelay, time.Microsecond) && (home.isAvailableSoon() || tune.On(12) && l.Class != 2) { continue }
   rank = 4
  } else if tune.On(8) && l.Class == 1 && !l.isBatching { rank = 1 } else if tune.Get(8) == 2 && l.Class == 2 && now-l.readyTime < 40*time.Microsecond { rank = 3 }
  if rank < bestRank { best, bestRank = index, rank }
 }
 if best < 0 { return nil }
 l := q.loops[best]
 l.worker, q.loops = w, slices.Delete(q.loops, best, best+1)
 return l
}''')
repl(L+'worker.go','w.spinUntil(w.now - g.ready.getDelay(w.now) + handOverDelay)','w.spinUntil(w.now - g.ready.getDelay(w.now) + tune.Or(6, handOverDelay, time.Microsecond))')
repl(L+'group.go','delay < handOverDelay ||','delay < handOverDelay || tune.On(13) ||')
repl(L+'group.go','if !g.policy.isDense() ||','if tune.On(13) && len(g.workers) >= tune.Get(3-g.policy.WakeLimit) || !g.policy.isDense() ||')
repl(P+'lane.go','if sentBytes >= laneTurnBytes {','if sentBytes >= tune.Or(7, laneTurnBytes, 1024) {')
repl(P+'lane.go','if turnBytes >= laneTurnBytes {','if turnBytes >= tune.Or(7, laneTurnBytes, 1024) {')
repl(P+'lane.go','l.stream.Read(f.getPayload()[start:])','l.stream.Read(f.getPayload()[start:min(f.header.PayloadLength, start+tune.Or(7, laneTurnBytes, 1024))])')
after(P+'lane.go','l.queuedBytes -= len(l.outgoing.Peek())','if n := tune.Get(7)<<10; n > 0 && len(l.outgoing.Peek()) > n { p := l.outgoing.Peek(); l.outgoing.Items()[0] = p[n:]; l.queuedBytes -= n; return p[:n] }',True)
repl(P+'link.go','len(payload) >= minLanePayload','len(payload) >= tune.Or(10, minLanePayload, 1024)')
after('internal/base/prefetch/set.go','Set) Load(','if tune.On(9) { return }')
after(P+'device.go','func (op *operation) enterSendOrder(','if op.request.Op == block.OpWrite { tune.Mark(17, op.request.Offset/4096, 0) }')
after(P+'device.go','func (v *Volume) handleLock(','if op.request.Op == block.OpWrite { tune.Mark(18, op.request.Offset/4096, 0) }')
after(C,'\tdeferredFlush func()','rto int')
after(C,'func (c *Conn) send(data []byte) {','if n := tune.Get(14); n != c.rto { c.rto = n; _ = unix.SetsockoptInt(c.fd, unix.IPPROTO_TCP, 45, tune.Or(14, 200000, 1000)) }')
after(L+'ready.go','func (q *readyQueue) take(','''if tune.Get(5) == 3 {
 best, bestKey := -1, never
 for index, l := range q.loops {
  if home := l.worker; home != nil && home != w && now-l.readyTime < tune.Or(6, handOverDelay, time.Microsecond) && (home.state == polling || tune.On(12) && home.state == inSmallTurn) { continue }
  k := 25
  switch {
  case l.Class == 2: k = 24
  case l.Class == 1 && l.isBatching: k = 21
  case l.Class == 1: k = 20
  case l.isBatching: k = 23
  case len(l.pending.watchers) == 0: k = 22
  }
  key := l.readyTime + time.Duration(tune.Get(k))*time.Microsecond
  if l.worker == w { key -= time.Duration(tune.Get(26))*time.Microsecond }
  if key < bestKey { best, bestKey = index, key }
 }
 if best < 0 { return nil }
 l := q.loops[best]
 l.worker, q.loops = w, slices.Delete(q.loops, best, best+1)
 return l
}''')
after('internal/base/prefetch/set.go','Set) Load(','if tune.Get(9) == 2 { tune.PrefetchW(s.lines); return }')
after(P+'peer_call.go','func (c *caller) scheduleClose() {','if tune.On(15) { return }')
repl(L+'worker.go','w.now + yieldInterval/4; ;','w.now + tune.Or(16, yieldInterval/4, time.Microsecond); ;')
repl(L+'policy.go','max(p.standbyDeadlines[index], now+standbyDuration)','max(p.standbyDeadlines[index], now+tune.Or(17, standbyDuration, time.Microsecond))')
after(C,'\tdeferredFlush func()','threshold int')
repl(C,'case c.output.length+len(data) >= CongestionThreshold:','case c.output.length+len(data) >= tune.Or(18, CongestionThreshold, 1024):')
