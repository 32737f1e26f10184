#!/usr/bin/python3
import subprocess,re,collections,bisect,struct,os
base=struct.unpack_from('q',open('/dev/shm/mj-tune','rb').read(),800)[0]/1e9
out=subprocess.Popen('perf script -i /dev/shm/mj-perf.data -F trace:comm,tid,cpu,time,event,trace -F sw:comm,tid,cpu,time,event,ip,sym 2>/dev/null',shell=True,stdout=subprocess.PIPE,text=True,errors='replace').stdout
R=re.compile(r'\s*(.*?) +(-?\d+) \[(\d+)\] +([\d.]+): +(\S+): +(.*)')
pend=collections.defaultdict(set); since={}; gaps=[]; woke={}; waits=[]; samp=collections.defaultdict(list); t0=None; by=collections.defaultdict(lambda:[0,0]); run={}; busy=collections.Counter(); comp=collections.Counter()
for l in out:
    m=R.match(l)
    if not m: continue
    comm,tid,cpu,t,ev,x=m.groups(); t=float(t); cpu=int(cpu); t0=t0 or t
    if ev.endswith('rq_issue') or ev.endswith('rq_complete'):
        f=x.split(); d=f[0]; k=f[f.index('+')-1]
        if not d.startswith('7,'): continue
        if ev.endswith('issue'):
            if not pend[d]: since[d]=t
            pend[d].add(k)
        elif k in pend[d]:
            comp[comm.split('/')[0]]+=1
            if t-since[d]>500e-6: gaps.append((since[d],t,d,cpu,comm.split(':')[0],f[1],f[f.index('+')+1],len(pend[d])))
            pend[d].discard(k); since[d]=t
    elif ev.endswith('wakeup'): woke[re.search(r'pid=(\d+)',x)[1]]=(t,'w')
    elif ev.endswith('switch'):
        s=re.match(r'prev_comm=(.*) prev_pid=(\d+).*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)',x)
        if s[3][0]=='R' and s[1][0]=='k': woke[s[2]]=(t,'p')
        if s[2] in run: busy[re.sub(r'\d|:.*','',s[1])]+=t-run.pop(s[2])
        if s[4][0]=='k': run[s[5]]=t
        if s[5] in woke:
            w,how=woke.pop(s[5]); key=re.sub(r'\d|:.*','',s[4])+'<'+how+':'+re.sub(r'\d|:.*','',s[1]); by[key][0]+=1; by[key][1]+=t-w
            if t-w>300e-6: waits.append((w,t,key,cpu))
    else: samp[cpu].append((t,comm.split('/')[0],x.split()[-1][-24:]))
dur=t-t0; sh=lambda s:s.replace('twindisk-guest','G').replace('twindisk','T').replace('kworker','kw').replace('swapper','idle').replace('ksoftirqd','ksi')
print(sh('busy '+' '.join('%s %.2f'%(k,v/dur) for k,v in busy.most_common(3))+' compl '+str(comp.most_common(3))))
print(sh(' '.join('%s %.0f/s x%.0f;'%(k,v[0]/dur,v[1]/v[0]*1e6) for k,v in sorted(by.items(),key=lambda i:-i[1][1])[:7])))
print(sh('long '+str(collections.Counter(w[2] for w in waits).most_common(6))),'gaps',len(gaps),'%.1fms/s'%(sum(g[1]-g[0] for g in gaps)*1e3/dur))
for s,e,d,cpu,comm,op,n,c in sorted(sorted(gaps,key=lambda g:g[0]-g[1])[:int(os.environ.get('N',14))]):
    ws=['%s@%d %.1f'%(w[2],w[3],(w[1]-w[0])*1e3) for w in waits if min(e,w[1])-max(s,w[0])>(e-s)*.4]
    cs=[w[3] for w in waits if min(e,w[1])-max(s,w[0])>(e-s)*.4][:1] or [cpu]
    sm=collections.Counter(x[1]+':'+x[2] for x in samp[cs[0]] if s<x[0]<e)
    print(sh('%.3f %.1fms %s %s%s q%d @%d %s %s'%(s-base,(e-s)*1e3,d[2:],op,n,c,cpu,' '.join(ws[:2]),' '.join('%s*%d'%i for i in sm.most_common(2)))))
