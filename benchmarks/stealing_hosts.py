import json,lzma,numpy as np
from itertools import accumulate
def load(d,s):
    W=[]
    for w,st,first,rows in json.loads(lzma.decompress(open(f'{d}/{s:03}.xz','rb').read())):
        off=accumulate(r[2] for r in rows)
        W.append((w,st,[(a,n,(first+o)/1e4,t/1e4) for (a,n,_,t),o in zip(rows,off)]))
    t0=np.median([min(i[2] for i in iv if i[1]=='clear') for _,_,iv in W if any(i[1]=='clear' for i in iv)])
    return [(w,st,[(a,n,b-t0,t) for a,n,b,t in iv]) for w,st,iv in W]
def passes(iv):
    r=[]
    for a,n,b,t in iv:
        if a=='compute' and '.' in n:
            p=n.split(); c,m=map(int,p[1].split('.')); r.append((p[0][0],c,m,b,t,len(p)>2))
    return r
import collections,sys
d=sys.argv[1]; steps=list(map(int,sys.argv[3:]))
H=collections.defaultdict(list);E=collections.defaultdict(list)
L={s:load(d,s) for s in steps}
D=collections.defaultdict(list)
for s in steps:
    for w,st,iv in L[s]:
        P=passes(iv); sp={(c,m) for k,c,m,*_ in P if k=='w'}
        for k,c,m,b,t,o in P: D[k,c,k=='b' and (c,m) in sp].append(t)
M={k:np.mean(v) for k,v in D.items()}; print({k:round(v*1e3) for k,v in sorted(M.items())})
for s in steps:
    for w,st,iv in L[s]:
        P=passes(iv); sp={(c,m) for k,c,m,*_ in P if k=='w'}
        for k,c,m,b,t,o in P: H[w].append((t,M[k,c,k=='b' and (c,m) in sp]))
        E[w].append(sum(t for a,n,b,t in iv if a=='exchange' and n!='wait'))
with open(sys.argv[2],'w') as f:
    for w in H:
        if len(H[w])<40: continue
        a=np.array(H[w]); T=np.r_[0,a[:,0].cumsum()]; K=np.r_[0,a[:,1].cumsum()]
        g=np.arange(0,T[-1],.02); v=np.diff(np.interp(g,T,K))/.02
        print(len(E[w]),*[round(e/.1,2) for e in E[w]],*v.round(3),file=f)
