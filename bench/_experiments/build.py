#!/usr/bin/env python3
"""build.py OUTPUT_DIRECTORY: builds the tree with the marks and variants, as an overlay."""
import json,os,subprocess,sys,re,tempfile
D=os.path.dirname(os.path.abspath(__file__)); R=os.getcwd(); O='/tmp/mj-overlay'; os.makedirs(O,exist_ok=True)
src={}
def read(p): return src.get(p) or open(R+'/'+p).read()
def after(p,anchor,code,before=False):
    s=read(p)
    if anchor not in s: print('no anchor',p,anchor); return
    i=s.index(anchor)
    i=s.rfind('\n',0,i)+1 if before else s.index('\n',i+len(anchor)-1)+1
    src[p]=s[:i]+code+'\n'+s[i:]
def before(p,anchor,code): after(p,anchor,code,True)
def sub(p,old,new):
    s=read(p)
    if old not in s: print('no anchor',p,old); return
    src[p]=s.replace(old,new,1)
def timed(p,anchor,k,n='0'):
    before(p,anchor,'t%d := tune.Now()'%k); after(p,anchor,'tune.Add(%d, t%d, int(%s))'%(k,k,n))
G='internal/tools/guest/'; P='internal/mirror/replication/'; L='internal/base/eventloop/'; S='internal/platform/store/'; RP='internal/storage/replica/'; W='internal/storage/wal/'
exec(open(D+'/marks.py').read())
exec(open(D+'/variants.py').read())
rep={R+'/internal/base/tune/tune.go':D+'/tune.go.txt',R+'/internal/tools/guest/tune.go':D+'/guest_tune.go.txt'}
for p,s in src.items():
    if 'tune.' in s: s=re.sub(r'(?m)^(package \w+)$',r'\1\nimport "twindisk/internal/base/tune"',s,count=1)
    o=O+'/'+p.replace('/','_'); open(o,'w').write(s); rep[R+'/'+p]=o
json.dump({'Replace':rep},open(O+'/o.json','w'))
sys.exit(subprocess.call(['go','build','-overlay',O+'/o.json','-o',sys.argv[1]+'/','./cmd/twindisk','./cmd/twindisk-guest'],env=dict(os.environ,CGO_ENABLED='0')))
