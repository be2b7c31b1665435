import heapq, math, random, bisect, statistics as st
from unbroken.plan.layout import deal, share_out
def arcs(quotas,P):
    M=sum(quotas); order=sorted(range(M),key=lambda m:(m%P,(m//P*.6180339887+.5)%1)); out=[0]*M; i=0
    for p,q in enumerate(quotas):
        for m in order[i:i+q]: out[m]=p
        i+=q
    return out
def gold(quotas,P):
    M=sum(quotas); order=sorted(range(M),key=lambda m:(m*.6180339887)%1); out=[0]*M; i=0
    for p,q in enumerate(quotas):
        for m in order[i:i+q]: out[m]=p
        i+=q
    return out
def run(seed,S=8,R=8,M=256,laps=2,k=0,lvl=.09,wig=.06,spread=1.6,width=2.0,tell=8,lat=.05,prio=1,alpha=.05,slow=0,maxsplit=99,cost=.035,margin=1,need=2,d='home',pick=max,first=0,frac=0,direct=0):
    rnd=random.Random(seed); N=S*laps
    stage=[(S-1-s%S) if s//S%2 else s%S for s in range(N)]
    base=sorted((spread**rnd.random() for _ in range(S*R)),reverse=True)
    pools=[[] for _ in range(S)]
    for i,b in enumerate(base): pools[(S-1-i%S) if i//S%2 else i%S].append(i)
    for p in pools: rnd.shuffle(p)
    W=S*R; F,B,H=1/3,2/3,.15; T=M/R*laps; seg=T/6
    lv=[rnd.gauss(0,lvl) for _ in range(W)]
    sp=[[base[w]*math.exp(lv[w]+rnd.gauss(0,wig))*(.5 if slow and w==5 else 1) for _ in range(40)] for w in range(W)]
    speed=lambda w,t: sp[w][min(int(t/seg*1.4),39)]
    quotas=[share_out(M,[base[w] for w in p]) for p in pools]
    routes=[[pools[g][x] for x in dict(home=deal,arcs=arcs,gold=gold)[d](quotas[g],R)] for g in stage]
    so={w:g for g,p in enumerate(pools) for w in p}
    own={w:[s for s in range(N) if stage[s]==so[w]] for w in range(W)}
    win=[1+math.ceil(width*(N-1-s)) for s in range(N)]
    mates={w:sorted({p[(i+x)%R] for x in range(-k,k+1)}-{w}) for p in pools for i,w in enumerate(p)}
    q=[{s:[] for s in own[w]} for w in range(W)]; held=[{s:0 for s in own[w]} for w in range(W)]
    back=[[] for _ in range(W)]; halves=[0]*W; pace=[1/b for b in base]; busy=[False]*W; err=[[] for _ in range(W)]; relay=[[] for _ in range(W)]
    for m in range(M): q[routes[0][m]][0].append(m)
    left=[sum(routes[s].count(w) for s in own[w])*1.0 for w in range(W)]
    know=[{c:[left[c]*pace[c],pace[c],0] for c in mates[w]} for w in range(W)]; cnt=[0]*W; used=[0]*W
    ev=[(0,w,'go',w,None) for w in range(W)]; n=W; end=0; steals=0
    def push(t,kind,w,x):
        nonlocal n; n+=1; heapq.heappush(ev,(t,n,kind,w,x))
    def send(t,w,c,kind,x): push(t+(lat if c!=w else 0),kind,c,x)
    def due(s,m,kind): return m/R*prio+(s if kind==0 else 2*N-s)
    def hint(t,w,cs):
        for c in cs: send(t,w,c,'hint',(w,[left[w]*pace[w],pace[w],t]))
    while ev:
        t,_,kind,w,x=heapq.heappop(ev)
        if kind!='go' and kind!='done':
            if kind=='hint': know[w][x[0]]=x[1]
            elif kind=='err': err[w].append(x); left[w]+=1; 
            elif kind=='ret': relay[w].append(x)
            elif x[2]==0: bisect.insort(q[w][x[0]],x[1])
            else: back[w].append(x[:2])
            push(t,'go',w,None); continue
        if kind=='done':
            s,m,kd,dd,nom,who=x; busy[w]=False; end=t; cnt[w]+=1; used[w]+=dd
            pace[w]+=alpha*(dd/nom-pace[w])
            if kd==0 and s==N-1: back[w].append((s,m))
            elif kd==0: send(t,w,routes[s+1][m],'in',(s+1,m,0))
            elif kd==1:
                held[w][s]-=1
                if s: send(t,w,routes[s-1][m],'in',(s-1,m,1))
            elif kd==2: halves[w]-=1
            elif s and direct: send(t,w,routes[s-1][m],'in',(s-1,m,1))
            elif s: send(t,w,who,'ret',(s,m))
            if cnt[w]%tell==0 or kd==3: hint(t,w,mates[w])
        if busy[w]: continue
        extra=0
        for s,m in relay[w]: send(t,w,routes[s-1][m],'in',(s-1,m,1)); extra+=cost
        relay[w]=[]
        while k:
            g=[(due(s,m,1),s,m,1) for s,m in back[w]]+[(due(N-1,m,0),N-1,m,0) for m in q[w].get(N-1,())]
            if len(g)<need: break
            rem=lambda c: max(know[w][c][0]-(t-know[w][c][2]),0)+know[w][c][1]
            c=min(mates[w],key=rem)
            if rem(c)*(1+frac)+margin*pace[w]>left[w]*pace[w]: break
            _,s,m,kd=pick(g); steals+=1; know[w][c]=[rem(c),know[w][c][1],t]; extra+=2*cost
            if kd: back[w].remove((s,m)); held[w][s]-=1; left[w]-=B
            else: q[w][s].remove(m); left[w]-=1
            send(t,w,c,'err',(s,m,w))
        r=[(due(s,m,1),s,m,1,0) for s,m in back[w]]+[(due(s,m,1)-first,s,m,3,who) for s,m,who in err[w]]
        r+=[(due(s,q[w][s][0],0),s,q[w][s][0],0,0) for s in own[w] if q[w][s] and held[w][s]<win[s]]
        who=0
        if r:
            _,s,m,kd,who=min(r)
            if kd==0: q[w][s].pop(0); held[w][s]+=1; nom=F; left[w]-=F
            elif kd==3: err[w].remove((s,m,who)); nom=1+cost; left[w]-=1
            else:
                back[w].remove((s,m)); nom=B; left[w]-=B
                if m>=M-min(s,S-1,maxsplit)*R: nom=B-H+.04; halves[w]+=1; left[w]+=H
        elif halves[w]: s,m,kd,nom=0,0,2,H; left[w]-=H
        else: continue
        nom+=extra; dd=nom/speed(w,t)*math.exp(rnd.gauss(0,.11)); busy[w]=True; push(t+dd,'done',w,(s,m,kd,dd,nom,who))
    cap=sum(st.mean(speed(w,end*i/50) for i in range(50)) for w in range(W))
    return M*N/cap/end, steals/W
def one(kw):
    r=[run(s,**kw) for s in range(8)]; return f"{st.mean(x[0] for x in r):.3f} {st.mean(x[1] for x in r):4.1f}"
def table(Cs,kws):
    import multiprocessing as mp
    with mp.Pool(8) as p: r=p.map(one,[c|kw for kw in kws for c in Cs],1)
    print(Cs)
    for i,kw in enumerate(kws): print(' | '.join(r[i*len(Cs):][:len(Cs)]),kw)
