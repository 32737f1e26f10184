#!/usr/bin/env python3
# build.py OUTDIR: builds the worktree with instrumentation
import json,os,subprocess,sys,re,shutil
D=os.path.dirname(os.path.abspath(__file__)); R=os.getcwd(); O=D+'/ov'; os.makedirs(O,exist_ok=True)
src={}
def after(p,anchor,code,before=False):
    s=src.get(p) or open(R+'/'+p).read()
    if anchor not in s: print('no anchor',p,anchor); return
    i=s.index(anchor)
    i=s.rfind('\n',0,i)+1 if before else s.index('\n',i+len(anchor)-1)+1
    src[p]=s[:i]+code+'\n'+s[i:]
exec(open(D+'/marks.py').read())
rep={}
T=R+'/internal/base/tune'
if not os.path.exists(T+'/tune.go'):
    os.makedirs(T,exist_ok=True)
    for f in ('tune.go','tune_amd64.s'): shutil.copy(D+'/tune/'+f,T)
    made=True
else: made=False
for p,s in src.items():
    if 'tune.' in s and '"twindisk/internal/base/tune"' not in s: s=re.sub(r'(?m)^(package \w+)$',r'\1\nimport "twindisk/internal/base/tune"',s,1)
    o=O+'/'+p.replace('/','_'); open(o,'w').write(s); rep[R+'/'+p]=o
rep[R+'/internal/tools/guest/tune.go']=D+'/guest_tune.go'
json.dump({'Replace':rep},open(O+'/o.json','w'))
rc=subprocess.call(['go','build','-overlay',O+'/o.json','-o',sys.argv[1]+'/','./cmd/twindisk','./cmd/twindisk-guest'],env=dict(os.environ,CGO_ENABLED='0'))
if made: shutil.rmtree(T)
sys.exit(rc)
