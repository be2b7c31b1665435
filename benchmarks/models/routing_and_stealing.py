import heapq, math, random, sys, bisect, statistics as st
from itertools import accumulate
from unbroken.plan.layout import deal, share_out
def run(seed,S=8,R=8,M=256,laps=2,mode='push',k=3,noise=.09,spread=1.6,width=2.0,fresh=False,tell=99,split=True,lat=.05,prio='due',alpha=.15,home=0.0,sort=False,slow=0,qw=1.0,gift=True,maxsplit=99,thr=0,hw=1,metric='work',qs=0,oracle=False,sw=0,steal=0,sf=True,sb=True,endg=0,cost=.05,lvl=1.4,wig=.7):
    rnd=random.Random(seed); N=S*laps
    stage=[(S-1-s%S) if s//S%2 else s%S for s in range(N)]
    base=sorted((spread**rnd.random() for _ in range(S*R)),reverse=True)
    pools=[[] for _ in range(S)]
    for i,b in enumerate(base): pools[(S-1-i%S) if i//S%2 else i%S].append(i)
    if not sort:
        for p in pools: rnd.shuffle(p)
    W=S*R; F,B,H=1/3,2/3,.2  # per span
    T=M/R*laps; seg=T/6
    lv=[rnd.gauss(0,noise*lvl) for _ in range(W)]
    sp=[[base[w]*math.exp(lv[w]+rnd.gauss(0,noise*wig))*(.5 if slow and w==5 else 1) for _ in range(40)] for w in range(W)]
    speed=lambda w,t: sp[w][min(int(t/seg*1.4),39)]
    quotas=[share_out(M,[st.mean(sp[w][:8]) if oracle else base[w] for w in p]) for p in pools]
    routes=[[pools[g][x] for x in deal(quotas[g],R)] for g in stage]
    st_of={w:g for g,p in enumerate(pools) for w in p}
    own={w:[s for s in range(N) if stage[s]==st_of[w]] for w in range(W)}
    win=[1+math.ceil(width*(N-1-s)) for s in range(N)]
    def cands(w,g):
        i=pools[st_of[w]].index(w)
        return sorted({pools[g][(i+d)%R] for d in range(-((k-1)//2),k//2+1)})
    q=[{s:[] for s in own[w]} for w in range(W)]; held=[{s:0 for s in own[w]} for w in range(W)]
    back=[[] for _ in range(W)]; halves=[0]*W; pace=[1/b for b in base]; busy=[False]*W
    if mode=='shared':
        sq=[[] for _ in range(N)]; q=[{s:sq[s] for s in own[w]} for w in range(W)]
    for m in range(M): q[routes[0][m]][0].append(m)
    nxt=[{s:[m for m in range(M) if routes[s][m]==w] for s in own[w]} for w in range(W)]
    giver={}; gifted=set(); msgs=0
    until=[0]*W; cur=[0]*W; pw=lambda w: (1/base[w]/pace[w])**sw
    used=[0]*W; plan=[{s:len(nxt[w][s])*(s>0) for s in own[w]} for w in range(W)]
    def status(w):
        if metric=='total': return (used[w]+(cur[w]+sum(len(q[w][s])*(F+B)*(1 if s else qs)+held[w][s]*B for s in own[w])+halves[w]*H)*pace[w],pace[w])
        if metric=='plan': return (used[w]+(cur[w]+sum((len(q[w][s])+plan[w][s]*pw(w))*(F+B)+held[w][s]*B for s in own[w])+halves[w]*H)*pace[w],pace[w])
        if metric=='queue': return ((sum(len(q[w][s])*(F+B)*qw for s in own[w] if s)+len(back[w])*B+cur[w]+hw*sum(held[w].values())*B+qs*len(q[w].get(0,())))*pace[w],pace[w])
        return ((cur[w]+sum(len(q[w][s])*(F+B)*(qw if s else 1)+held[w][s]*B for s in own[w])+halves[w]*H)*pace[w],pace[w])
    know=[{} for _ in range(W)]
    def get(w,c):
        if fresh: return list(status(c))
        if c not in know[w]: know[w][c]=list(init[c])
        return know[w][c]
    init=[status(w) for w in range(W)]
    givers={w:set() for w in range(W)}
    for w in range(W):
        for s in own[w]:
            if s+1<N and stage[s+1]!=stage[s]:
                for c in cands(w,stage[s+1]): givers[c].add(w)
            if s==0:
                for c in cands(w,0):
                    if c!=w: givers[c].add(w)
    told=[{g:0 for g in givers[w]} for w in range(W)]; cnt=[0]*W
    ev=[(0,i,'go',w,None) for i,w in enumerate(range(W))]; n=W; end=0
    def push(t,kind,w,x):
        nonlocal n; n+=1; heapq.heappush(ev,(t,n,kind,w,x))
    def send(t,w,c,x):
        if c in told[w]: told[w][c]=cnt[w]
        push(t+(lat if c!=w else 0),'in',c,(w,status(w),x))
    def due(s,m,kind):
        if prio=='due': return m/R+(s if kind==0 else 2*N-s)
        if prio=='fwd': return (kind,-s if kind==0 else m/R+2*N-s,m)
        if prio=='bwd': return (-kind,m/R+(s if kind==0 else 2*N-s))
        return m/R*prio+(s if kind==0 else 2*N-s)
    while ev:
        t,_,kind,w,x=heapq.heappop(ev)
        if kind=='in':
            c,stt,x=x; know[w][c]=list(stt)
            if x:
                s,m,kd=x
                if kd==0: bisect.insort(q[w][s],m)
                else: back[w].append((s,m))
            if mode=='shared':
                for o in sorted(pools[st_of[w]],key=lambda o:pace[o]): push(t,'go',o,None)
            if steal:
                for o in pools[st_of[w]]:
                    if o!=w: push(t+1e-6,'go',o,None)
            push(t,'go',w,None); continue
        if kind=='done':
            s,m,kd,d,nom=x; busy[w]=False; cur[w]=0; used[w]+=d; end=t; cnt[w]+=1
            pace[w]+=alpha*(d/nom-pace[w])
            if kd==0 and s==N-1: back[w].append((s,m))
            elif kd==0:
                if mode!='push': c=routes[s+1][m]
                elif stage[s+1]==stage[s] and metric!='plan': c=w
                elif metric=='plan':
                    a=routes[s+1][m]; c=min(cands(w,stage[s+1]),key=lambda c:sum(get(w,c)))
                    if sum(get(w,c))+home*get(w,a)[1]>get(w,a)[0]: c=a
                    else: get(w,c)[0]+=get(w,c)[1]; get(w,a)[0]-=get(w,a)[1]; msgs+=1
                    plan[a][s+1]-=1
                else:
                    i=pools[st_of[w]].index(w)
                    c=min(cands(w,stage[s+1]),key=lambda c:get(w,c)[0]+get(w,c)[1]*(1-home*(c==(routes[s+1][m] if thr else pools[stage[s+1]][i]))))
                    get(w,c)[0]+=get(w,c)[1]
                send(t,w,c,(s+1,m,0))
            elif kd==1:
                held[w][s]-=1
                if s: send(t,w,giver[s,m],(s-1,m,1))
            else: halves[w]-=1
            if mode=='push' and told[w]:
                g=min(told[w],key=told[w].get)
                if cnt[w]-told[w][g]>=tell: send(t,w,g,None); msgs+=1
        if mode=='push' and gift and not busy[w] and 0 in q[w] and (mine:=[m for m in q[w][0] if m not in gifted]):
            c=min((c for c in cands(w,0) if c!=w),key=lambda c:sum(get(w,c)))
            if sum(get(w,c))+(max(home,.25)*pace[w])<status(w)[0]:
                m=mine[-1]; q[w][0].remove(m); gifted.add(m); get(w,c)[0]+=get(w,c)[1]; send(t,w,c,(0,m,0))
        if busy[w]: continue
        r=[(due(s,m,1),s,m,1) for s,m in back[w]]
        for s in own[w]:
            if q[w][s] and held[w][s]<win[s] and (mode!='old' or q[w][s][0]==nxt[w][s][0]): r.append((due(s,q[w][s][0],0),s,q[w][s][0],0))
        if r:
            _,s,m,kd=min(r)
            if kd==0:
                q[w][s].pop(0); held[w][s]+=1; nom=F; giver[s+1,m]=w
                if mode=='old': nxt[w][s].pop(0)
            else:
                back[w].remove((s,m)); nom=B
                if split and m>=M-min(s,S-1,maxsplit)*R: nom=B-H+.05; halves[w]+=1
        elif halves[w]: s,m,kd,nom=0,0,2,H
        else:
            if not steal: continue
            best=None
            for c in cands(w,st_of[w]):
                if c==w: continue
                rr=[(due(s,m,1),s,m,1) for s,m in back[c]]+[(due(s,m,0),s,m,0) for s in own[c] for m in q[c][s] if s or t>endg]
                lag=max(until[c]-t,0)
                for _,s,m,kd in sorted(rr):
                    lag+=(B if kd else F)*pace[c]
                    if (sb and t>endg if kd else sf and held[w][s]<win[s]):
                        mine=((F+B) if kd else F*steal)*pace[w]*steal+lat
                        if lag>mine:
                            if not best or lag>best[0]: best=(lag,c,s,m,kd)
            if not best: continue
            _,c,s,m,kd=best; msgs+=1; held[w][s]+=1; until[c]+=cost
            if kd==0: q[c][s].remove(m); nom=F+cost; giver[s+1,m]=w
            else: back[c].remove((s,m)); held[c][s]-=1; nom=F+B+cost
        d=nom/speed(w,t)*math.exp(rnd.gauss(0,.11)); busy[w]=True; until[w]=t+d; cur[w]=nom if kd==0 else 0; push(t+d,'done',w,(s,m,kd,d,nom))
    cap=sum(st.mean(speed(w,end*i/50) for i in range(50)) for w in range(W))
    return M*N/cap/end, msgs/W, max(used)/end
def show(n=5,**kw):
    r=[run(s,**(C|kw)) for s in range(n)]; return (f"{st.mean(x for x,*_ in r):.3f} {min(r)[0]:.3f} busiest {st.mean(x[2] for x in r):.2f} msgs {r[0][1]:.0f}",kw)
C={}

def _one(a):
    global C; C=a[0]; return a[0],show(**a[1])
def table(Cs,kws):
    import multiprocessing as mp
    with mp.Pool(8) as p: r=p.map(_one,[(c,kw) for kw in kws for c in Cs],1)
    print(Cs)
    for i,kw in enumerate(kws): print(' | '.join(x[1][0].replace('busiest ','').replace('msgs ','') for x in r[i*len(Cs):][:len(Cs)]),kw)
