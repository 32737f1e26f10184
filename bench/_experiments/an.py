#!/usr/bin/env python3
# an.py SIZE QUANTILE [COUNT]: timelines;  an.py: summary
import struct,sys,bisect,collections
MHZ=float([l for l in open('/proc/cpuinfo') if 'MHz' in l][0].split(':')[1])
def load(n):
    d=open('/dev/shm/dp-trace-'+n,'rb').read(); r=[]
    for e in struct.iter_unpack('<QqiHH',d):
        if e[0]==0: break
        r.append((e[0]/MHZ,e[1],e[2],e[3],e[4]))
    r.sort(); return r
g,a,b=load('g'),load('a'),load('b')
def q(v,p): v=sorted(v); return v[int((len(v)-1)*p)] if v else 0
W=[];op={}
for t,k,n,tag,c in g:
    if tag==1: op.setdefault(k,[]).append((t,n))
    elif op.get(k):
        x=min(op[k],key=lambda x:abs(t-x[0]-n/1000+2)); op[k].remove(x); W.append((x[0],t,k,x[1],n/1000))
def turns(ev):
    cur={};out=[]
    for t,k,n,tag,c in ev:
        if tag==3: cur[c]=[t,None,c,k,n/1000,[]]
        elif tag==4 and c in cur: x=cur.pop(c); x[1]=t; out.append(x)
        elif c in cur: cur[c][5].append((t,k,n,tag))
        elif tag in(5,6,7,8): out.append([t,t,c,0,0,[(t,k,n,tag)]])
    out.sort(key=lambda x:x[0]); return out
TA,TB=turns(a),turns(b)
N={5:'SLEEP',6:'WOKE',7:'wake<',8:'>wake',9:'rd',10:'admit',11:'frozen',12:'call',13:'ack',14:'hdr',15:'written',16:'payload',17:'order',18:'lock',19:'local',24:'reply'}
def opname(tag,k): return {46:'send',47:'recv'}[k] if tag==21 else {0:'pread',1:'pwrite',9:'submit'}.get(k,'op%d'%k)
def desc(x,t0,keys):
    s=[];st=0
    for t,k,n,tag in x[5]:
        if tag in(20,22): st=t
        elif tag in(21,23): s.append('%s%s[%.0f+%.0f]'%(opname(tag,k),n if n<1000 else '%dk'%(n//1024),st-t0,t-st))
        else: s.append('%s%s%s@%.0f'%('*' if k in keys and tag>9 else '',N.get(tag,tag),'%dk'%(n//1024) if n>1000 else '',t-t0))
    return ' '.join(s)
if len(sys.argv)>1:
    size=int(sys.argv[1])*1024; L=sorted([w for w in W if w[3]==size],key=lambda w:w[4]); i=int(float(sys.argv[2])*len(L))
    for w in L[i:i+int((sys.argv+[1])[3])]:
        print('== total %.0f, from submit %.0f'%(w[4],w[1]-w[0])); keys=set(range(w[2],w[2]+size//4096))
        rows=[]
        for nm,T in(('P',TA),('\t\t\tS',TB)):
            j=bisect.bisect(T,w[0]-300,key=lambda x:x[0])
            while j<len(T) and T[j][0]<w[1]:
                x=T[j];j+=1
                if x[1]>w[0]: rows.append((x[0],'%s%d %.0f-%.0f%s %s'%(nm,x[2],x[0]-w[0],x[1]-w[0],' q%.0f'%x[4] if x[4]>5 else '',desc(x,w[0],keys))))
        for r in sorted(rows)[:60]: print(r[1][:200])
else:
    for nm,T in(('P',TA),('S',TB)):
        k=collections.defaultdict(lambda:[0,0,0]); ops=collections.defaultdict(lambda:[0,0]); dur=T[-1][0]-T[0][0]
        for x in T:
            names=set();st=x[0];ins=0
            for t,kk,n,tag in x[5]:
                if tag in(20,22,7): st=t
                elif tag in(21,23,8):
                    o='wake' if tag==8 else opname(tag,kk); o+='L' if n>20000 else ''; names.add(o); ops[o][0]+=1; ops[o][1]+=t-st; ins+=t-st
                elif tag not in(17,18,19,24): names.add(N.get(tag,str(tag)))
            e=k[' '.join(sorted(names))]; e[0]+=1; e[1]+=x[1]-x[0]; e[2]+=x[4]
        print(nm,'turn us/write %.1f, turns/write %.1f'%(sum(e[1] for e in k.values())/len(W),sum(e[0] for e in k.values())/len(W)),' '.join('%s %.2fx%.1f'%(o,e[0]/len(W),e[1]/e[0]) for o,e in sorted(ops.items())))
        for n,e in sorted(k.items(),key=lambda i:-i[1][1])[:12]: print(' %s %.2fx%.1f q%.0f;'%(n.replace('admit call frozen','new'),e[0]/len(W),e[1]/e[0],e[2]/e[0]),end='')
        print('   sleeps/write',{n:round(e[0]/len(W),2) for n,e in k.items() if n=='SLEEP'})
    idx=collections.defaultdict(list)
    for ev in(a,b):
        for t,k,n,tag,c in ev:
            if 10<=tag<=19 or tag==24: idx[k,tag].append(t)
    p98,p99,p995=(q([w[4] for w in W],x) for x in(.98,.99,.997))
    print('p99',round(p99),collections.Counter(w[3]//1024 if w[3]>=4096 else 0 for w in W if w[4]>p99).most_common())
    def stages(w):
        k=w[2]+(32 if w[3]>131072 else 0); r={'lag':w[4]-(w[1]-w[0])}; t=w[0]
        def last(tag,lo):
            l=idx.get((k,tag),[]); i=bisect.bisect(l,w[1])-1
            return l[i] if i>=0 and l[i]>=lo else lo
        for tag in(10,11,17,18,12,14,15,24,13):
            n=last(tag,t); r[N[tag]]=n-t; t=n
        r['end']=w[1]-t; return r
    for nm,f in(('small',lambda w:w[3]<65536 and w[4]<p98),('small99',lambda w:w[3]<65536 and p98<w[4]<p995),('256',lambda w:w[3]>131072 and w[4]<p995),('large99',lambda w:w[3]>=65536 and p98<w[4]<p995)):
        L=[stages(w) for w in W if f(w)]
        if L: print(nm,len(L),' '.join('%s %.0f'%(n,sum(x[n] for x in L)/len(L)) for n in L[0]))
