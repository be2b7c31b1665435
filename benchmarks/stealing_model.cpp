// Plays steps of a two-way (or one-way) pipeline pass by pass, with its all-reduce, on hosts that replay real ones.
#include <bits/stdc++.h>
using namespace std;
map<string,string> A; double arg(const char*k,double d){auto i=A.find(k);return i==A.end()?d:atof(i->second.c_str());}
#define P(k,d) ([]{static double v=arg(k,d);return v;}())
vector<double> PL(const char*k){vector<double> r;if(!A.count(k))return r;stringstream s(A[k]);string t;while(getline(s,t,','))r.push_back(atof(t.c_str()));return r;}
const double DT=.02,GOLD=.6180339887;int N,M,C,G,pipes;double now,T0;mt19937 rng;uniform_real_distribution<double> U;
vector<double> Fw,Bw,Ww,bl;vector<int> stageOf,limit,splitn;vector<vector<int>> grp,route,own;
struct Q{int c,due,quota,nb;vector<int> wait,fl,br;deque<int> w;int phase,got[4],need[4],inbox[4];double slice;bool fin;};
struct Pr{double h=0,hat=0,s=0,sat=0,cost=0;bool asked=0,req=0,offering=0,offered=0,reqsent=0,dirty=0,adj=0,ticket=0;double F=0,Fat=0,F2=9;};
struct PM:vector<pair<int,Pr>>{Pr&operator[](int p){for(auto&x:*this)if(x.first==p)return x.second;reserve(64);push_back({p,Pr()});return back().second;}};
struct E{double t;long s;int type,to,c,m,from;double a,b;int x;bool operator<(const E&o)const{return t!=o.t?t>o.t:s>o.s;}};
struct W{vector<float> spd,ex;double base,est,exf,exm,ex_est=1;int g,rank,pos,out;vector<Q> q;bool busy,rowasked;double debt,slow,usual,rs=0,rw=0,secs,work,qwork,usualsec=0,t0,wk,until,last,vote,begin,var=0;int c,m,k;bool split,off;vector<array<int,3>> offq;vector<int> peers,near,row,col;PM pr;vector<E> pend;};
vector<W> w;priority_queue<E> ev;long sq;double offs,rers,smalls,woffs;
enum{DONE,FIN,BIN,OFF,RER,REP,VIA,AR,WAKE};
void push(E e){e.s=sq++;ev.push(e);}
double lat(int h){double x=.003-.003*log(U(rng));if(U(rng)<P("pl",.015)*w[h].exm)x+=-P("ll",.04)*log(U(rng));return x;}
void msg(int type,int from,int to,int c,int m,double a=0,double b=0,int x=0){push({now+lat(to),0,type,to,c,m,from,a,b,x});}
double fin(W&x,double t,double work){if(P("steady",0))return t+work/x.base;while(1){int i=int(t/DT+1e-7);double s=max<double>(x.spd[i%x.spd.size()],P("clip",0)*x.base),e=(i+1)*DT;if(work<=s*(e-t))return t+work/s;work-=s*(e-t);t=e;}}
template<class V>void drop(V&v,int m){v.erase(find(v.begin(),v.end(),m));}
Q&qo(int h,int c){return w[h].q[c>=G];}
double unit(int c){return Fw[c]+Bw[c];}
#define MSG P("msg",.003)
#define SM P("sm",.0007)
double left_(int h){W&x=w[h];double b=0;for(auto&q:x.q)b+=(q.wait.size()+q.due)*unit(q.c)+q.fl.size()*Bw[q.c]+q.w.size()*Ww[q.c];for(auto&o:x.offq)b+=unit(o[0]);return b*x.slow+max(0.,x.until-now)+(b>0)*P("exleft",0)*(x.ex_est-1);}
double clk(W&x){return P("wall",0)?now-T0:x.secs;}
double known(int h,int p){if(!P("proto",1))return w[p].slow>P("maxslow",9)||qo(p,0).fin?1e9:left_(p);Pr&r=w[h].pr[p];return r.offered?max(0.,r.h-(clk(w[h])-r.hat)):1e9;}
double kslow(int h,int p){return P("proto",1)?w[h].pr[p].cost:w[p].slow;}
void gave(int h,int p,int c){Pr&r=w[h].pr[p];r.h=known(h,p)+r.cost*unit(c);r.hat=clk(w[h]);r.dirty=1;}
bool backlog(W&x,Q&q){return q.wait.size()+q.due+q.fl.size()>P("keep",1)||(P("woff",0)&&q.w.size()>P("wkeep",6));}
double lead(double own,double peer,double cost,bool rer=false){return own-peer-(rer?P("rimb",1.1)-1:P("imb",1.3)-1)*peer-P("sq",0)*sqrt(peer)-(rer?P("rk",1):P("ok",1.4))*cost-.02;}
double urge(int h){double l=left_(h);if(!P("hop",0))return l;W&x=w[h];double ww=0;for(auto&q:x.q)ww+=(q.w.size()+min<int>(splitn[q.c],q.fl.size()+q.wait.size()+q.due))*Ww[q.c];double ch=l-ww*x.slow;return ch>.01?max(l,ch+x.g*P("hop",0)):l;}
void tellp(int h,int p,int kind){W&x=w[h];Pr&r=x.pr[p];double l=urge(h);if(kind!=1)r.s=clk(x)+l,r.reqsent=1;x.debt+=SM;smalls++;bool b=false;for(auto&q:x.q)b|=backlog(x,q);msg(REP,h,p,0,kind,kind==1||b?l:0,x.slow);}
void pull(int h){W&x=w[h];if(!x.work)return;double l=urge(h),cs=x.slow*unit(x.q[0].c);bool b=false,can=false;for(auto&q:x.q)b|=backlog(x,q),can|=q.c<C-1?q.br.size():q.wait.size();
 if(b&&x.work>.1*x.qwork&&clk(x)+l>P("late",1.03)*x.usualsec+P("lsq",0)*sqrt(l)+.02&&l<P("askleft",9)*x.usualsec)for(int p:x.peers){Pr&r=x.pr[p];if((can||r.adj||P("askany",0))&&!r.ticket&&(!r.reqsent||clk(x)+l>r.s+max(P("tol",.25)*l,P("mintol",1)*cs)))tellp(h,p,0);}
 if(x.out<0&&!x.q[0].fin&&x.slow<P("maxslow",9)&&x.q[0].quota>=P("minq",0)*M/grp[x.g].size()){double bg=P("olead",0)*cs;int bp=-1;for(auto&[p,r]:x.pr){double g=lead(r.h-clk(x),l,cs,r.adj&&l>P("adjl",1.5));if(x.slow>=P("rel",99)*r.F2)g=-1;if(g>0)g*=1+P("rnd",0)*U(rng);if(g>bg)bg=g,bp=p;}if(bp>=0)x.out=bp,tellp(h,bp,1);}}
void serve(int h){W&x=w[h];while(1){double l=urge(h),bg=-1e9;int b=-1;for(auto&[p,r]:x.pr)if(r.ticket){double g=-max(r.F-clk(x),0.)-r.cost*unit(x.q[0].c);if(r.adj&&x.q.back().wait.size()+x.q[0].wait.size())g+=9;if(g>bg)bg=g,b=p;}if(b<0)return;Pr&r=x.pr[b];double pl=max(r.F-clk(x),0.);bool done=false;
  if(r.adj)for(auto&q:x.q)if(!done&&q.wait.size()&&backlog(x,q)&&!qo(b,q.c).fin&&lead(l,pl,r.cost*unit(q.c),1)>0){int m=q.c?*min_element(q.wait.begin(),q.wait.end()):*max_element(q.wait.begin(),q.wait.end());if(route[q.c][m]!=h)continue;drop(q.wait,m);q.nb++;Q&o=qo(b,q.c);o.due++;o.nb--;x.debt+=q.c?2*MSG:0;w[b].debt+=q.c?MSG:0;rers++;msg(FIN,h,b,q.c,m);done=1;}
  if(!done&&P("off",1)){Q*bq=0;bool any=false;for(auto&q:x.q)if(backlog(x,q)&&!qo(b,q.c).fin){any=1;if((q.c<C-1?q.br.size():q.wait.size())&&!(bq&&!P("ohigh",0)&&q.c<C-P("o7",0)))bq=&q;}
   if(any&&r.cost<P("rel",99)*x.slow&&lead(l,pl,r.cost*unit(x.q[0].c))>0){if(bq){int c=bq->c;auto&v=c==C-1?bq->wait:bq->br;int m=P("ofirst",0)?*min_element(v.begin(),v.end()):*max_element(v.begin(),v.end());drop(v,m);if(c<C-1)drop(bq->fl,m);else own[c][m]=h;bq->nb++;offs++;double k=(c==0?1:c==C-1?2:3)*MSG;x.debt+=k;w[b].debt+=k;w[b].offq.push_back({c,m,0});if(P("multi",0)){r.F=clk(x)+pl+r.cost*unit(c);r.dirty=1;continue;}}
    else if(!r.dirty&&clk(x)-r.Fat<P("hold",9)){bool all=true;for(auto&[p,o]:x.pr)if(o.ticket&&p!=b&&lead(l,max(o.F-clk(x),0.),o.cost*unit(x.q[0].c))<=0)o.ticket=0,tellp(h,p,2);return;}}}
  r.ticket=r.dirty=0;tellp(h,b,2);}}
void reports(int h){W&x=w[h];if(P("proto",1)==2)return pull(h);if(!P("proto",1)||!x.work)return;double l=left_(h),cs=x.slow*(unit(x.q[0].c)+unit(x.q.back().c))/2,imb=P("imb",1.3);
 bool late=x.work>.1*x.qwork&&l>.04&&clk(x)+l>P("late",1.03)*x.usualsec+.02,can=false;for(auto&q:x.q)can|=q.c<C-1?q.br.size():q.wait.size(),can|=P("woff",0)&&q.w.size()&&q.fl.empty();
 if(late&&P("rer",1))for(int p:x.near)x.pr[p].asked=1;
 if(late&&can&&P("off",1)&&!x.rowasked&&l<P("askleft",9)*x.usualsec){bool has=false;for(auto&[p,r]:x.pr)has|=l-imb*known(h,p)>cs;if(!has){x.rowasked=1;for(int p:x.peers)x.pr[p].asked=1;}}
 for(auto&[p,r]:x.pr){double tl=max(P("tol",.25)*l,P("mintol",1)*cs),mine=max(0.,r.s-(clk(x)-r.sat));
  bool off=r.req&&!x.q[0].fin&&x.slow<P("maxslow",9)&&(r.offering?fabs(l-mine)>tl:max(0.,r.h-(clk(x)-r.hat))-(r.adj?P("rimb",1.1):imb)*l>P("olead",1)*cs),rq=r.asked&&(!r.reqsent||(!r.offered&&l>0&&mine<l-2*tl));
  if(off||rq||r.dirty){if(off&&!r.offering)x.debt+=SM,w[p].debt+=SM,smalls++;r.offering|=off;r.reqsent=r.asked;r.dirty=0;r.s=l;r.sat=clk(x);x.debt+=SM;smalls++;msg(REP,h,p,0,r.asked,l,x.slow,r.offering);}}}
void start(int h,int c,int m,int k,double wk,bool off=false){W&x=w[h];x.busy=true;x.c=c;x.m=m;x.k=k;x.off=off;x.t0=now;double e;
 if(k==3)e=now+wk*x.exf,x.wk=0;else x.wk=wk,e=fin(x,now,wk+x.debt*x.exm*x.base),x.debt=0;x.until=now+x.wk*x.slow;push({e,0,DONE,h});}
// The all-reduce: phase p sends hop p, after all of hop p-1 has been taken in.
double arcost(int c,double share,int msgs){return P("arb",.011)*bl[c]/4*share+P("arm",.0003)*msgs;}
bool reduce(int h){W&x=w[h];for(int i=x.q.size()-1;i>=0;i--){Q&q=x.q[i];if(q.phase>4)continue;
  if(q.phase==0){if(q.wait.size()+q.due+q.fl.size()+q.w.size())continue;bool hold=false;for(auto&o:x.offq)hold|=o[0]==q.c;if(P("proto",1)){for(auto&[p,r]:x.pr)hold|=r.offering&&backlog(w[p],qo(p,q.c));}if(P("reserve",0)&&q.c<G&&x.pos<P("reserve",0))for(int p:x.row)hold|=backlog(w[p],qo(p,q.c));if(hold||(x.out>=0&&(q.c==x.q[0].c||P("holdall",1))))continue;q.fin=1;start(h,q.c,0,3,arcost(q.c,1-q.slice,q.need[3]));return true;}
  int p=q.phase-1;double rows=max<int>(x.col.size(),1);
  if(q.inbox[p]){int n=q.inbox[p];q.inbox[p]=0;q.got[p]+=n;start(h,q.c,-1,3,arcost(q.c,p==0?n*q.slice:p==3?n*(1-q.slice)/q.need[3]:n*q.slice/rows,n));return true;}
  if(q.got[p]==q.need[p]){if(p==3){q.phase=5;x.vote=now+.015*x.exf;continue;}start(h,q.c,p+1,3,p==2?arcost(q.c,.6*q.slice*q.need[0],q.need[0]):arcost(q.c,q.need[1]?q.slice:0,q.need[1]));return true;}}
 return false;}
double tick(int c,int m,int k){return m/double(pipes)+P("depth",1)*(k?C+(C-c)*P("pb",1):c);}
void wake(int h){W&x=w[h];if(x.busy||now<x.begin)return;if(P("proto",1)==2)serve(h);bool any=!P("proto",1);for(auto&[p,r]:x.pr)any|=r.offered;
 if(any&&P("rer",1)&&x.work)for(auto&q:x.q)while(q.wait.size()){double l=left_(h),bg=.02;int b=-1;for(int p:x.near){double g=l-P("rimb",1.1)*known(h,p)-P("rk",1)*kslow(h,p)*unit(q.c);if(g>bg&&!qo(p,q.c).fin)bg=g,b=p;}if(b<0||!backlog(x,q))break;
  int m=q.c?*min_element(q.wait.begin(),q.wait.end()):*max_element(q.wait.begin(),q.wait.end());if(route[q.c][m]!=h)break;drop(q.wait,m);q.nb++;Q&o=qo(b,q.c);o.due++;o.nb--;x.debt+=q.c?2*MSG:0;w[b].debt+=q.c?MSG:0;rers++;gave(h,b,q.c);msg(FIN,h,b,q.c,m);}
 if(any&&P("off",1)&&x.work)for(int it=0;it<8;it++){Q*bq=0;bool isw=false;for(auto&q:x.q)if((q.c<C-1?q.br.size():q.wait.size())&&backlog(x,q)&&!(bq&&!P("ohigh",0)))bq=&q;
  if(!bq&&P("woff",0))for(auto&q:x.q)if(q.w.size()&&backlog(x,q)&&!bq)bq=&q,isw=true;if(!bq)break;
  double l=left_(h),bg=.02;int b=-1;for(int p:x.peers){double g=l-P("imb",1.3)*known(h,p)-(isw?P("wk",1.4):P("ok",1.4))*kslow(h,p)*unit(bq->c);if(g>bg&&!qo(p,bq->c).fin)bg=g,b=p;}if(b<0)break;int m,c=bq->c;
  if(isw){m=bq->w.back();bq->w.pop_back();woffs++;}else{auto&v=c==C-1?bq->wait:bq->br;m=P("ofirst",0)?*min_element(v.begin(),v.end()):*max_element(v.begin(),v.end());drop(v,m);if(c<C-1)drop(bq->fl,m);else own[c][m]=h;bq->nb++;offs++;}
  double k=(isw?2:c==0?1:c==C-1?2:3)*MSG;x.debt+=k;w[b].debt+=k;w[b].offq.push_back({c,m,isw});msg(WAKE,h,b,0,0);gave(h,b,c);}
 double bt=1e18;int bc=-1,bm,bk,mem=0,cap=0;
 for(auto&q:x.q){int c=q.c;mem+=q.fl.size()+q.w.size();cap+=max(limit[c],splitn[c]);
  if(q.wait.size()&&(int)q.fl.size()<limit[c]){int m=*min_element(q.wait.begin(),q.wait.end());if(tick(c,m,0)<bt)bt=tick(c,m,0),bc=c,bk=0,bm=m;}
  for(int m:q.br){double t=tick(c,m,1)+(c==0)*P("b0late",0);if(t<bt)bt=t,bc=c,bk=1,bm=m;}}
 int oi=-1;for(int i=0;i<(int)x.offq.size();i++){auto&o=x.offq[i];double t=tick(o[0],o[1],1)-P("po",0)+1e3*o[2];if(t<bt)bt=t,bc=o[0],bk=1,bm=o[1],oi=i;}
 if(P("arfirst",0)&&reduce(h))return reports(h);
 if(bc<0&&reduce(h))return reports(h);
 // Optionally, a worker that is late gets rid of what it cannot hand over.
 bool wf=P("wlate",0)&&x.work&&clk(x)+left_(h)>P("wlate",0)*x.usualsec;
 if(P("wup",0))if(Q&q=x.q.back();q.w.size()&&q.wait.size()+q.due+q.fl.size()==0&&q.c>=C-P("wup",0))bc=q.c,bk=2,bm=q.w[0],oi=-1;
 if(bc<0||mem>cap||wf){Q*bq=0;for(auto&q:x.q)if(q.w.size()&&(!bq||P("whigh",0)||tick(q.c,q.w[0],1)<tick(bq->c,bq->w[0],1)))bq=&q;if(bq)bc=bq->c,bk=2,bm=bq->w[0],oi=-1;}
 if(bc>=0){Q&q=qo(h,bc);x.split=false;
  if(oi>=0){bool isw=x.offq[oi][2];x.offq.erase(x.offq.begin()+oi);start(h,bc,bm,isw?2:1,Bw[bc]+P("redo",1)*Fw[bc],true);}
  else if(bk==0){drop(q.wait,bm);q.fl.push_back(bm);own[bc][bm]=h;start(h,bc,bm,0,Fw[bc]);}
  else if(bk==1){drop(q.br,bm);drop(q.fl,bm);x.split=splitn[bc]&&q.nb>=q.quota-splitn[bc]&&x.slow<P("splitslow",9);q.nb++;start(h,bc,bm,1,Bw[bc]-x.split*(Ww[bc]-.001*bl[bc]));}
  else q.w.pop_front(),start(h,bc,bm,2,Ww[bc]);}
 reports(h);}
void hear(int h,E&e){if(e.type==VIA)return msg(BIN,h,own[e.c][e.m],e.c,e.m);Pr&r=w[h].pr[e.from];if(P("proto",1)==2){if(e.m==1)r.ticket=1,r.F=e.a+clk(w[h]),r.Fat=clk(w[h]),r.cost=e.b;else r.h=e.a+clk(w[h]),r.F2=e.b;if(e.m==2)w[h].out=-1;return;}r.h=e.a;r.hat=clk(w[h]);r.cost=e.b;r.req=e.m;r.offered=e.x;}
vector<int> ord;vector<int> assign(vector<int>&qu,bool rev,vector<int>&gr){vector<int> r(M);if(P("timed",0)){vector<tuple<double,int>> sl;int n=qu.size();for(int k=0;k<n;k++){double f=1-P("early",0)*2048/M*max(1/w[gr[k]].est-P("e0",.8),0.);for(int j=0;j<qu[k];j++)sl.push_back({(j+P("alpha",.5))/qu[k]*f,k});}sort(sl.begin(),sl.end());for(int m=0;m<M;m++)r[m]=get<1>(sl[m]);
  for(int i=0;i<M;i+=pipes*P("wv",1))sort(r.begin()+i,r.begin()+min<int>(M,i+pipes*P("wv",1)),[&](int a,int b){return fmod(a/double(n)+rev*.5,1)<fmod(b/double(n)+rev*.5,1);});return r;}
 int i=rev*M/2;for(int k=0;k<(int)qu.size();k++)for(int j=0;j<qu[k];j++)r[ord[i++%M]]=k;return r;}
int main(int n,char**v){for(int i=1;i<n;i++){string s=v[i];auto e=s.find('=');if(s=="pull"){for(auto[k,x]:map<string,string>{{"proto","2"},{"multi","1"},{"keep","0"},{"imb","1.15"},{"rer","0"},{"ok","1.3"},{"o7","1"},{"mintol","1"}})A[k]=x;}else A[s.substr(0,e)]=s.substr(e+1);}
 N=P("N",497);M=P("M",2048);C=A.count("blocks")?PL("blocks").size():8;G=P("two",1)?C/2:C;vector<pair<vector<float>,vector<float>>> real;
 {ifstream f(A.count("trace")?A["trace"]:"full.txt");string l;while(getline(f,l)){stringstream s(l);int k;s>>k;vector<float> e(k);for(auto&y:e)s>>y;real.push_back({e,{istream_iterator<float>(s),{}}});}}
 vector<double> T;double busy=0,l50=0,l90=0,l100=0,v100=0;vector<double> gb(G),gl(G),gm(G),gv(G);
 bl=PL("blocks");if(bl.empty())bl.assign(C,4);
 for(int c=0;c<C;c++){double io=(c>0)+(c<C-1);Fw.push_back(bl[c]*.0170+.003*io+.003*(io<2));Bw.push_back(bl[c]*.0338+.003*io+.002*(io<2));Ww.push_back(bl[c]*.007);stageOf.push_back(c<G?c:C-1-c);}
 for(int seed=0;seed<P("seeds",8);seed++){mt19937 r(seed);rng.seed(seed);w.assign(N,W());vector<int> pick(real.size());iota(pick.begin(),pick.end(),0);shuffle(pick.begin(),pick.end(),r);double all=0;
  for(int h=0;h<N;h++){W&x=w[h];tie(x.ex,x.spd)=real[pick[h%pick.size()]];rotate(x.spd.begin(),x.spd.begin()+r()%x.spd.size(),x.spd.end());x.est=x.base=accumulate(x.spd.begin(),x.spd.end(),0.)/x.spd.size();x.slow=x.usual=1/x.base;x.ex_est=x.exm=accumulate(x.ex.begin(),x.ex.end(),0.)/x.ex.size();}
  vector<int> hs;for(int h=0;h<N;h++)if(w[h].base>P("drop",0))hs.push_back(h),all+=w[h].base;if(P("sorted",0))sort(hs.begin(),hs.end(),[](int a,int b){return P("sorted",0)*(w[a].base-w[b].base)>0;});
  grp.assign(G,{});{vector<double> need(G),tilt=PL("tilt");tilt.resize(G);for(int c=0;c<C;c++)need[stageOf[c]]+=unit(c);for(int s=0;s<G;s++)need[s]*=1+tilt[s]/100;double t=accumulate(need.begin(),need.end(),0.),acc=0,lo=0;int s=0;for(int h:hs){if(s<G-1&&(acc+w[h].base/2)/all>(lo+need[s])/t)lo+=need[s++];grp[s].push_back(h);acc+=w[h].base;}}
  pipes=0;for(auto&g:grp)pipes=max(pipes,(int)g.size()),shuffle(g.begin(),g.end(),r);
  ord.resize(M);iota(ord.begin(),ord.end(),0);stable_sort(ord.begin(),ord.end(),[](int a,int b){return make_pair(fmod(a%pipes*GOLD,1),fmod(a/pipes*GOLD,1))<make_pair(fmod(b%pipes*GOLD,1),fmod(b/pipes*GOLD,1));});
  limit.clear();splitn.clear();auto sp=PL("splits");for(int c=0;c<C;c++){limit.push_back(1+P("plus",0)+ceil(P("lim",G==C?4:2)*(C-1-c)));splitn.push_back(sp.size()?sp[c]:ceil(P("cover",3)*min(c,G-1)*(Bw[c]-Ww[c])/Ww[c]/(C/G)));}
  now=0;for(int step=0;step<P("steps",14);step++){T0=now;route.assign(C,vector<int>(M));own=route;
   for(int s=0;s<G;s++){auto&gr=grp[s];int n=gr.size(),rows=n<=20?1:n>192?16:4*ceil(n/48.),width=n/rows-P("nonadd",0);vector<double> load(n),wt(n);vector<vector<int>> R(rows);for(int k=0;k<n;k++)R[k%rows].push_back(gr[k]);if(A.count("nonadd"))for(auto&o:R)sort(o.begin(),o.end(),[](int a,int b){return w[a].est>w[b].est;});
    for(int k=0;k<n;k++){W&x=w[gr[k]];x.g=s;x.rank=k;x.q.clear();x.secs=x.work=x.debt=x.qwork=x.until=x.last=x.vote=0;x.busy=x.rowasked=0;x.out=-1;x.pr.clear();x.peers.clear();x.near.clear();x.row.clear();x.col.clear();x.exf=P("steady",0)?x.exm:x.ex[r()%x.ex.size()];x.begin=now+.03*(x.exf-.4)*-log(U(r));
     x.row=R[k%rows];int pos=find(x.row.begin(),x.row.end(),gr[k])-x.row.begin();if(pos<width)for(auto&o:R)x.col.push_back(o[pos]);x.pos=pos;
     for(int j=1;j<(int)x.row.size()&&j<=P("peers",8);j++)x.peers.push_back(x.row[(pos+j)%x.row.size()]);if(P("colpeers",0))for(int p:x.col)if(p!=gr[k])x.peers.push_back(p);
     if(P("rer",1))for(int j=-P("band",1);j<=P("band",1);j++)if(j&&k+j>=0&&k+j<n){int p=gr[k+j];x.near.push_back(p);x.pr[p].adj=1;if(!count(x.peers.begin(),x.peers.end(),p))x.peers.push_back(p);}
     load[k]=P("slack",0)*pow(1/x.est,P("spow",2))+P("exslack",0)*x.ex_est+P("vslack",0)*sqrt(x.var);}
    vector<double> es(n);{vector<double> so;for(int h:gr)so.push_back(w[h].est);sort(so.begin(),so.end());for(int k=0;k<n;k++){double v=w[gr[k]].est,rel=v/so[n/2];es[k]=v*max(P("floor",.25),pow(min(1.,rel/P("knee",.01)),P("kp",1)));}}
    vector<double> cw(width),tot(1);for(int k=0;k<width*rows;k++)cw[k/rows]+=P("colw",0)?0:1;if(P("colw",0))for(int j=0;j<width;j++){double m=0;for(int o=0;o<rows;o++)m=max(m,w[R[o][j]].ex_est);cw[j]=pow(m,-P("colw",0));}double cs=accumulate(cw.begin(),cw.end(),0.);
    vector<int> qu;for(int c=C-1;c>=0;c--)if(stageOf[c]==s){bool sep=P("perchunk",0);
     if(sep||qu.empty()){qu.assign(n,0);double u=sep?unit(c):unit(c)+(G<C)*unit(C-1-c);priority_queue<pair<double,int>> pq;bool first=sep&&c>=G;double ahead=first?(unit(c)+unit(C-1-c))/u:1;
      for(int k=0;k<n;k++)pq.push({-(load[k]+(first?.5:1)*ahead*u/es[k]),k});for(int i=0;i<M;i++){auto[t,k]=pq.top();pq.pop();qu[k]++;pq.push({t-ahead*u/es[k],k});}for(int k=0;k<n;k++)load[k]+=qu[k]*u/es[k];}
     auto a=assign(qu,c>=G,gr);for(int m=0;m<M;m++)route[c][m]=gr[a[m]];
     for(int k=0;k<n;k++){W&x=w[gr[k]];Q q{};q.c=c;q.quota=qu[k];q.due=c?qu[k]:0;bool ex=x.col.empty();q.slice=ex?0:cw[x.pos]/cs;q.need[0]=ex?0:x.row.size()-1;q.need[1]=q.need[2]=ex?0:rows-1;q.need[3]=width-!ex;x.q.insert(x.q.begin(),q);x.qwork+=qu[k]*unit(c);}}}
   for(int m=0;m<M;m++)w[route[0][m]].q[0].wait.push_back(m);for(int h:hs)push({max(now,w[h].begin),0,WAKE,h});
   while(ev.size()){E e=ev.top();ev.pop();now=e.t;int h=e.to;W&x=w[h];
    if(e.type==DONE){x.busy=false;x.until=0;int c=x.c,m=x.m;Q&q=qo(h,c);
     if(x.k==3){if(m>=0){q.phase=m+1;for(int p:m==0||m==3?x.row:x.col)if(p!=h&&(m==0?w[p].col.size():x.col.size()))msg(AR,h,p,c,m);}}
     else{double s=now-x.t0,d=exp(-x.wk/(P("hor",.5)*max(x.qwork,1.)));x.secs+=s;x.work+=x.wk;x.rs=x.rs*d+s;x.rw=x.rw*d+x.wk;x.slow=P("recent",.7)*x.rs/x.rw+(1-P("recent",.7))*x.usual;x.last=now-T0;
      if(x.k==0){if(c==C-1)q.br.push_back(m);else msg(FIN,h,route[c+1][m],c+1,m);}
      if(x.k==1){if(x.split)q.w.push_back(m);if(c){if(x.off&&!P("direct",0))msg(VIA,h,own[c][m],c-1,m);else msg(BIN,h,own[c-1][m],c-1,m);}}}
     for(auto&p:x.pend)hear(h,p);x.pend.clear();if(P("reserve",0))for(int p:x.row)if(p!=h&&!w[p].busy)msg(WAKE,h,p,0,0);for(auto&[p,r]:x.pr)if(r.offered&&!w[p].busy)wake(p);}
    else if(e.type==FIN){Q&q=qo(h,e.c);q.wait.push_back(e.m);q.due--;}
    else if(e.type==BIN)qo(h,e.c).br.push_back(e.m);
    else if(e.type==AR)qo(h,e.c).inbox[e.m]++;
    else if(e.type==REP||e.type==VIA){x.debt+=SM;if(x.busy)x.pend.push_back(e);else hear(h,e);}
    wake(h);if(ev.empty())for(int h:hs)wake(h);}
   double end=0,b=0;vector<double> ls;for(int h:hs){W&x=w[h];if(x.q[0].phase<5){printf("stuck\n");return 1;}end=max(end,x.vote);b+=x.secs/N;ls.push_back(x.last);
    if(x.work){double bz=x.secs*x.qwork/x.work+(P("wall",0)?max(0.,x.last-x.secs):0),e=x.work/x.secs/x.est-1;x.var+=.2*(e*e-x.var);x.usualsec=x.usualsec?(x.usualsec+min(bz,x.usualsec*1.05))/2:bz;x.usual+=.35*(x.secs/x.work-x.usual);x.est+=P("ea",.4)*(x.work/x.secs-x.est);}x.ex_est+=.3*(x.exf-x.ex_est);}
   sort(ls.begin(),ls.end());if(P("common",0))for(int h:hs)w[h].usualsec=P("wall",0)?ls[ls.size()/2]:b;now=end+.1;
   if(step>=4){T.push_back(now-T0);busy+=b;l50+=ls[ls.size()/2];l90+=ls[ls.size()*9/10];l100+=ls.back();v100+=end-T0;for(int s=0;s<G;s++){double m=0,vv=0;for(int h:grp[s])gb[s]+=w[h].secs/grp[s].size(),gl[s]+=w[h].last/grp[s].size(),m=max(m,w[h].last),vv=max(vv,w[h].vote-T0);gm[s]+=m;gv[s]+=vv;}}}}
 double k=T.size(),m=accumulate(T.begin(),T.end(),0.)/k,sd=0,z=P("seeds",8)*P("steps",14)*N;for(auto t:T)sd+=(t-m)*(t-m)/k;
 printf("%.3f ±%.3f busy %.2f last %.2f %.2f %.2f | off %.2f rer %.2f w %.2f small %.0f |",m,sqrt(sd/k),busy/k,l50/k,l90/k,l100/k,offs/z,rers/z,woffs/z,smalls/z);for(int s=0;s<G;s++)printf(" %.2f/%.2f/%.2f/%.2f",gb[s]/k,gl[s]/k,gm[s]/k,gv[s]/k);puts("");}
