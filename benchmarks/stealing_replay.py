"""The real planner, balancer, scheduler, router and offloader, on hosts that replay real ones."""
import sys,random,statistics,bisect,numpy as np
import tests.plan.modelled_run as R, tests.plan.modelled_step as S
N,M,seed,steps=map(int,sys.argv[1:5])
rows=[l.split() for l in open('full.txt')]; random.Random(seed).shuffle(rows); it=iter(rows)
class Speed:
    def __init__(s,draw):
        r=next(it); v=np.array(r[int(r[0])+1:],float); v=np.roll(v,draw.randrange(len(v))); s.v=v.tolist(); s.mean=v.mean(); s.first=s.mean*np.exp(draw.gauss(0,.12))
    def __call__(s,t): return s.first if t==50 else s.v[int(t*50)%len(s.v)]
    def seconds(s,t,work):
        t0=t
        while 1:
            i=int(t*50+1e-7); v=s.v[i%len(s.v)]; e=(i+1)/50
            if work<=v*(e-t): return t+work/v-t0
            work-=v*(e-t); t=e
R.drifting_speed=Speed
def _resume(self):
    now=self._step.now
    if now>=self._busy_until:
        work=next(self._thread,None); self._is_waiting=work is None
        if work is None: return
        seconds=self._speed.seconds(now,work); self.seconds["thread"]+=seconds
        self._busy_until=max(now,self._network_until)+seconds
    self._step.at(self._busy_until,self._resume)
S.Host._resume=_resume
p=R.gpt(32,128,1024,M,(0.0168,0.0325,0.0055))
run=R.ModelledRun(R.Setting(p,N,8),seed); run.train(steps)
print(N,M,seed,'%.3f'%statistics.fmean(run.seconds[4:]),run.changes,run.layout.cuts,[*map(len,run.layout.dp_groups)])
