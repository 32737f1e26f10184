#!/usr/bin/python3
"""an.py variants|factors|stages|nodes|disks|stalls...: evaluates the latest run."""
import sys,os,collections,numpy as np
def load(n,w): a=np.fromfile('/dev/shm/mj-'+n,np.int32).reshape(-1,w); return a
g=load('samples',8); g=g[g[:,0]>0]; sl=load('slots',68)
lat=(g[:,6]-g[:,4])/10; isF=g[:,3]==0; ops=collections.Counter(g[~isF,1]).most_common(); isW=g[:,1]==ops[0][0]; isR=~isF&~isW
def q(v,p): return np.percentile(v,p) if len(v) else 0
def slotq(m,p):
    s=g[m,0]; l=lat[m]; o=np.lexsort((l,s)); s,l=s[o],l[o]; u,i,c=np.unique(s,return_index=True,return_counts=True)
    r=np.full(len(sl),np.nan); r[u-1]=l[i+((c-1)*p).astype(int)]; r[sl[:,67]==0]=np.nan; return r
def variants():
    s99=slotq(isW,.99)
    for v,name in enumerate(os.environ.get('DP_VARIANTS','').split(';')):
        ok=(sl[:,64]==v)&(sl[:,67]>0); m=ok[g[:,0]-1]; w=lat[m&isW]; c=sl[ok][:,65:68].sum(0)
        print('%s: %.0f s%.0f %.0f %.0f|256k %.0f|rd %.0f fl %.0f/%.0f|%.2f+%.2f'%(name.split(':')[0],q(w,50),np.nanmedian(s99[ok]),q(w,99),q(w,99.9),q(lat[m&isW&(g[:,3]>200000)],50),q(lat[m&isR],99),q(lat[m&isF],50),q(lat[m&isF],99),c[0]/c[2],c[1]/c[2]))
def factors():
    ys=[np.log(slotq(isW,.5)),np.log(slotq(isW,.99)),np.log(slotq(isF,.95))]; ok=~np.isnan(sum(ys)); X=sl[ok]
    cols=[(k,v) for k in range(64) for v in np.unique(X[:,k])[np.unique(X[:,k])!=(0 if 0 in X[:,k] else X[:,k].min())]]
    A=np.column_stack([np.ones(len(X))]+[X[:,k]==v for k,v in cols]); out=[]
    for y in [y[ok] for y in ys]+[(X[:,65]+X[:,66])/X[:,67]]:
        y=y-np.array([np.median(y[max(0,i-15):i+15]) for i in range(len(y))]); w=np.ones(len(y))
        for _ in range(12): b=np.linalg.lstsq(A*w[:,None],y*w,rcond=None)[0]; r=np.abs(y-A@b); s=np.median(r)*1.5; w=np.sqrt(np.minimum(1,s/np.maximum(r,1e-9)))
        out.append((b,s))
    n=np.bincount(g[isW,0]-1,minlength=len(sl))[ok]; y=np.bincount(g[isW&(lat>q(lat[isW],99)),0]-1,minlength=len(sl))[ok]/n; y=np.minimum(y,.05); tail=np.linalg.lstsq(A,y/y.mean(),rcond=None)[0]
    print('factor p50 p99 flush tailshare(se %.0f) cores;'%(y.std()/y.mean()*230/len(X)**.5),end=''); print(' se %.1f'%(out[1][1]*230/len(X)**.5))
    print('; '.join('%d=%d %+.0f %+.0f %+.0f %+.0f %+.2f'%(k,v,*(out[j][0][i+1]*100 for j in range(3)),tail[i+1]*100,out[3][0][i+1]) for i,(k,v) in enumerate(cols)))
T={}
def tr(n,k):
    if n not in T: a=load('trace-'+n,20); T[n]=a[a[:,0]>0]
    return T[n][T[n][:,0]==k]
def join():
    P=tr('a',2); P=P[(P[:,3]>0)&(P[:,11]>0)]; Sd={(r[1],r[2]):r for r in tr('b',3).tolist()}; by=collections.defaultdict(list)
    for r in P.tolist(): by[r[2]].append(r)
    import bisect
    sa,sb=(sorted(tr(n,7)[:,1].tolist()) for n in 'ab'); ks={}
    for k,l in by.items(): l.sort(key=lambda r:r[6]); ks[k]=[r[6] for r in l]
    def nxt(l,t,hi): i=bisect.bisect_left(l,t); return min(l[i],hi) if i<len(l) else hi
    rows=[]
    for _,_,off,n,t0,t1,t2,_ in g[isW].tolist():
        c=[]
        for o in([off,off+256] if n>131072 else [off]):
            if o in ks:
                i=bisect.bisect_left(ks[o],t1)
                for r in by[o][i:i+4]:
                    if r[3]==min(n,131072) and r[17]<=t2: c.append(r); break
        if not c: continue
        p=max(c,key=lambda r:r[17]); s=Sd.get((p[4],p[5]))
        if not s: continue
        pay=max(s[5],s[4]); rec=max(s[6],s[7]) if not s[10] else s[9]
        m=[t0,t1,p[6],p[7],p[8],p[9],p[10],p[11],nxt(sa,p[11],s[3]),s[3],s[4],pay,s[6],rec,s[9],nxt(sb,s[9],p[15]),p[15],p[16],max(p[16],min(p[14],p[12] if not p[18] else p[14])),max(p[16],p[14]),t2]
        rows.append([n,t0,s[10]]+m)
    a=np.array(rows); return a[:,0],a[:,1],a[:,2],np.diff(np.maximum.accumulate(a[:,3:],axis=1),axis=1)/10
NAMES='lag qIn copy lock edge sum barr qSend link qVolS payload qApply logS imgS qReply linkBack qVolP logP imgP end'.split()
def stages():
    n,t,lg,d=join(); tot=d.sum(1); p=[q(tot,x) for x in(40,60,99,99.9)]; slow=(tot>p[2])&(tot<p[3])
    cl=[('typ',(tot>p[0])&(tot<p[1])),('slowS',slow&(n<65536)),('slowL',slow&(n>=65536)),('top1',tot>p[2]),('top.1',tot>p[3]),('256k',(n>200000)&(tot<p[3]))]
    print('n',len(n),'of',isW.sum(),*('%s:%d,%dK,lg%.2f'%(k,m.sum(),n[m].mean()/1024,lg[m].mean()) for k,m in cl))
    for i,k in enumerate(NAMES): print(k,*('%.0f'%d[m,i].mean() for _,m in cl))
    print('sum',*('%.0f'%tot[m].mean() for _,m in cl))
    print('slow sizes',collections.Counter((n[tot>p[2]]//1024*(n[tot>p[2]]>=4096)).tolist()).most_common(8))
dur=(g[:,6].max()-g[:,6].min())/10
def nodes():
    c=np.fromfile('/dev/shm/mj-tune',np.int64)
    for nm,o in(('P',1024),('S',2048)):
        x=c[o:o+512].reshape(64,8).copy(); x[3,0]-=x[12,0]; x[4,0]-=x[13,0]
        print(nm,*('%s %.2f(%.0fk x%.1f)'%(k,x[i,0]/10/dur,x[i,1]/dur*1e3,x[i,0]/10/max(1,x[i,1])) for i,k in{0:'turn',1:'send',2:'recv',3:'seal',4:'open',5:'submit',6:'wake',7:'irq',10:'copy',11:'sum',14:'yielded',15:'place',16:'reloc',17:'rethread'}.items() if x[i,1]),'q%.0f'%(x[0,2]/10/x[0,1]),'ns/B',*('%.2f'%(x[i,0]*100/max(1,x[i,2])) for i in(3,4,10,11)))
def disks():
    for nm in 'ab':
        D=tr(nm,4); A=D[(D[:,5]>0)&(D[:,6]>0)]; A=A[np.argsort(A[:,5])]; e=np.maximum.accumulate(A[:,6]); busy=(e[1:]-np.maximum(A[1:,5],e[:-1])).sum()/10/dur
        print(nm,'busy %.2f depth %.1f'%(busy,(A[:,6]-A[:,5]).sum()/10/dur))
        key=D[:,1]*1000+D[:,2]*100+D[:,9]*10+np.minimum(D[:,8]+2*D[:,10],2)+5*((D[:,3]>=65536)&(D[:,2]==0))
        for k in np.unique(key):
            x=D[key==k]
            if len(x)/dur*1e6<(40 if k%5==0 else 8): continue
            dv=(x[:,6]-x[:,5])/10 if k%5==0 else (x[:,7]-x[:,4])/10
            print(' %s%s%s%s%s %.0f/s %.0fMB %.0f/%.0f'%('ILM'[k//100%10],'rwsdzle???'[k//1000],'D'*(k//10%10),['','T','V'][k%5],'+'*(k%10//5),len(x)/dur*1e6,x[:,3].sum(dtype=np.int64)/dur,q(dv,50),q(dv,99)),end=';')
        print()
def stalls():
    th=q(lat[isW],99.6); x=g[isW&(lat>th)]; x=x[np.argsort(x[:,4])]; ep=[]
    for r in x.tolist():
        if ep and r[4]<ep[-1][1]: ep[-1][1]=max(ep[-1][1],r[6]); ep[-1][2]+=1; ep[-1][3]=max(ep[-1][3],r[6]-r[4])
        else: ep.append([r[4],r[6],1,r[6]-r[4]])
    print('episodes',len(ep),'over %.0f'%th); has=os.path.exists('/dev/shm/mj-trace-a')
    if has: n,t,lg,d=join(); tot=d.sum(1)
    for s,e,c,mx in sorted(sorted(ep,key=lambda e:-e[2])[:int(os.environ.get('N',12))]):
        o='%.3f n%d %.1fms'%(s/1e7,c,mx/1e4)
        if has:
            m=(t>=s)&(t<=e)&(tot>th)
            if m.any(): v=d[m].mean(0); o+=' '+','.join(NAMES[i] for i in np.argsort(-v)[:2])
            for nm in 'ab':
                L=tr(nm,5); L=L[(L[:,1]<e)&(L[:,2]>s)]; D=tr(nm,4); D=D[(D[:,4]<e)&(D[:,7]>s)]; C=tr(nm,6)
                o+=' '+nm+':'
                if len(L): i=np.argmax(L[:,2]-L[:,1]); o+='turn%.1f%s'%((L[i,2]-L[i,1])/1e4,'s'*L[i,3])
                X=D[(D[:,2]<2)&(D[:,10]==0)&((D[:,1]<2)|(D[:,8]>0))]
                if len(X):
                    x=X[np.argmax(X[:,7]-X[:,4])]; o+=' %s%s%s%.1f'%('IL'[x[2]],'rwsdzle???'[x[1]],'T'*x[8],(x[7]-x[4])/1e4)
                    if x[6] and not x[8]: o+='(%.1f)'%((x[6]-x[5])/1e4)
                    if X[:,8].any(): o+=' T%d'%X[:,8].sum()
                M=D[(D[:,2]==2)&(D[:,1]>0)]
                if len(M): o+=' M%d/%dK'%(len(M),M[:,3].sum()/1024)
                if ((C[:,1]>s)&(C[:,1]<e+2e5)).any(): o+=' GC'
        print(o)
def refusals(): print(len(tr("b",8)),tr("b",8)[:25,1:11])
def gc(): print(open('/tmp/mj-gc').read().strip(),'over 2ms',(lat[isW]>2000).sum(),'over 5ms',(lat[isW]>5000).sum(),'max %.0f'%lat[isW].max())
for a in sys.argv[1:]: globals()[a]()
