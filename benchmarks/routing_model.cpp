#include <bits/stdc++.h>
using namespace std;
map<string,string> A; double P(const char*k,double d){static unordered_map<const char*,double> c;auto j=c.find(k);if(j==c.end()){auto i=A.find(k);j=c.emplace(k,i==A.end()?NAN:atof(i->second.c_str())).first;}return isnan(j->second)?d:j->second;}
vector<double> PL(const char*k){vector<double> r;auto i=A.find(k);if(i==A.end())return r;stringstream s(i->second);string t;while(getline(s,t,','))r.push_back(atof(t.c_str()));return r;}
const double DT=0.05,GOLD=0.6180339887; int NT=4000;
int N,M,C,G,two,mode,info,beside,extra,offl,steal,fpri,npeers,vee; double MSG,SM,LAT,bias,tol,lim,TAIL,ragged,stealk,wq,dcy,imb,horizon,lastlim,hs,wwt,hb;
vector<vector<float>> spd; vector<double> Fw,Bw,Ww; vector<int> stageOf,limit,splitn; vector<vector<int>> grp; vector<double> len;
struct View{int net=0;double back=0,cost=0,at=0;int seen=0,sent=0;bool heard=false;};
struct Told{double back=-1,at=0;int got=0,gotAt=0;double share=0;};
struct Q{int due=0;int c;deque<int> wait;vector<int> fl,bready;deque<int> w;int quota=0,nb=0,nf=0;vector<int> down,up;map<int,View> v;map<int,Told> t;map<int,double> share;double last=0;};
struct Pr{double h=0,hat=0,s=0,sat=0,cost=0;bool asked=0,req=0,offering=0,offered=0,reqsent=0,dirty=0,adj=0;};
struct W{double stall=0,risk=0;map<int,Pr> pr;double usualsec=0,qwork=0;bool rowasked=0;int g;vector<Q> q;bool busy=false;double debt=0,slow=1,usual=1,rs=0,rw=0,secs=0,work=0,until=0,msgs=0;int c,m,k;bool split,off;double t0,wk;deque<array<int,2>> offq;vector<int> peers,near;int asked=0;bool asking=false;int nextp=0;vector<char> dry;};
vector<W> w; vector<vector<int>> route,own,prox; 
struct E{double t;long s;int type,to,c,m,from;double back,cost;int seen;bool operator<(const E&o)const{return t!=o.t?t>o.t:s>o.s;}};
priority_queue<E> ev; long sq; double now,T0; int pipes; double moved,offs,smalls,stolen;
void push(E e){e.s=sq++;ev.push(e);}
double fin(int h,double t,double work){while(1){int i=int(t/DT+1e-9);double s=spd[h][i%spd[h].size()],e=(i+1)*DT;if(work<=s*(e-t))return t+work/s;work-=s*(e-t);t=e;}}
Q&qo(int h,int c){for(auto&q:w[h].q)if(q.c==c)return q;abort();}
double unit(int c){return Fw[c]+Bw[c]+2*MSG*((c>0)+(c<C-1));}
// committed seconds of work
double backlog(int h,bool withown=true){W&x=w[h];double b=0;for(auto&q:x.q){b+=(q.c||withown?q.wait.size():0)*unit(q.c)+q.fl.size()*(Bw[q.c]+2*MSG)+wwt*q.w.size()*Ww[q.c];}for(auto&o:x.offq)b+=unit(o[0]);return b*x.slow+max(0.,x.until-now);}
// plus the planned work that has yet to come
double futr(int h){W&x=w[h];double b=0;for(auto&q:x.q)if(q.c)b+=q.due*unit(q.c);return b*x.slow;}
vector<int> startedN;
double planned(int h,int skip){W&x=w[h];double b=0;for(auto&q:x.q)if(q.c&&q.c!=skip)b+=q.quota*(1.-startedN[q.c]/double(M))*unit(q.c);return b*x.slow;}
double price(int h,int c){double f=0;if(c)for(auto&q:w[h].q)f+=(q.fl.size()-q.bready.size())*(Bw[q.c]+2*MSG)*w[h].slow;return backlog(h)+P("wf",0)*futr(h)+wq*planned(h,c)-(1-P("flw",1))*f;}
vector<vector<vector<int>>> gq; // oracle
void wake(int h);
void small(int from,int to,E e){w[from].debt+=SM;smalls++;e.to=to;e.from=from;e.t=now+LAT;push(e);}
void tell(int h,Q&q,int u,E&e){Told&t=q.t[u];e.back=price(h,q.c);e.cost=w[h].slow*unit(q.c);e.seen=t.got;t.back=e.back;t.at=now;t.gotAt=t.got;}
int choose(int h,Q&q,int m){int c=q.c+1,best=route[c][m];if(!mode)return best;double bs=1e9;
 for(int d:q.down){if(two){bool no=false;for(int k=0;k<c;k++)no|=own[k][m]==d;if(no)continue;}
  View&v=q.v[d];double s;
  if(info==0)s=price(d,c)+w[d].slow*unit(c);
  else if(P("est",0)==1)s=v.back-dcy*(now-v.at)+(v.net-v.seen+1)*v.cost;
  else s=max(0.,v.back-dcy*q.share[d]*(now-v.at))+(v.sent-v.seen+1)*v.cost;
  if(bias){double tot=0;for(auto&p:q.v)tot+=p.second.sent;s+=bias*unit(c)*(v.sent-q.share[-d-1]*(tot+1));}
  if(d==route[c][m])s-=P("theta",0)*unit(c);if(info==3)s=(v.sent+1)*v.cost*qo(d,c).up.size();
  if(s<bs)bs=s,best=d;}
 q.v[best].sent++;moved+=best!=route[c][m];return best;}
struct R{int h,c,m,k;double a,b,wk;bool off;};vector<R> recs;
void start(int h,int c,int m,int k,bool off=false){W&x=w[h];Q&q=qo(h,c);x.busy=true;x.c=c;x.m=m;x.k=k;x.off=off;x.split=false;double wk;
 if(k==0){wk=Fw[c]*len[m]+(c<C-1)*MSG;q.nf++;}else if(k==1){x.split=!off&&(mode==1||mode==2?m>=M*(1-splitn[c]/double(max(q.quota,1))):q.nb>=q.quota-splitn[c])&&splitn[c];if(P("wcap",0)){double p=Ww[c];for(auto&o:x.q)p+=o.w.size()*Ww[o.c];if(p*pow(x.slow,P("wp",1))>(P("wcap",0)+P("wd",0)*x.g)*unit(c))x.split=false;}q.nb++;wk=(Bw[c]-x.split*Ww[c]+off*P("redo",1)*Fw[c])*len[m]+(c>0)*MSG;}else wk=(Ww[c]+0.04*Bw[c])*len[m];
 x.wk=wk/len[m]+x.debt;wk+=x.debt;x.debt=0;x.t0=now;double e=fin(h,now,wk);x.until=now+x.wk*x.slow;if(P("dump",0))recs.push_back({h,c,m,k,now-T0,e-T0,wk,off});E z{};z.t=e;z.type=0;z.to=h;push(z);}
double left_(int h){return backlog(h)+futr(h);}
int CC;double leftc(int h){if(!P("perc",0))return left_(h);W&x=w[h];double b=0;bool low=x.q[0].c==CC;for(auto&q:x.q){double nf=q.wait.size()+q.due;b+=nf*(Fw[q.c]+2*MSG);double f=q.c>=CC?1:1-P("perc",0);b+=f*(nf+q.fl.size())*(Bw[q.c]+2*MSG);b+=(low?P("wlow",1):1-P("perc",0))*q.w.size()*Ww[q.c];}for(auto&o:x.offq)b+=unit(o[0]);return b*x.slow+max(0.,x.until-now);}
double known(int h,int p){if(!P("proto",0))return leftc(p);Pr&r=w[h].pr[p];return r.offered?max(0.,r.h-(w[h].secs-r.hat)):1e9;}
double kslow(int h,int p){return P("proto",0)?w[h].pr[p].cost:w[p].slow;}
void gave(int h,int p,int c){Pr&r=w[h].pr[p];r.h=known(h,p)+r.cost*unit(c);r.hat=w[h].secs;r.dirty=1;}
void reports(int h){W&x=w[h];if(!P("proto",0)||!x.work)return;double l=left_(h),cs=x.slow*unit(x.q[0].c);bool prog=x.work>P("minp",0.1)*x.qwork&&l>0.04;
 bool can=false,canF=false;for(auto&q:x.q)can|=q.c<C-1?q.bready.size():q.wait.size(),canF|=q.due||q.wait.size();
 if(prog&&P("hand",0)&&canF&&x.secs+l>P("early",1.03)*x.usualsec+.02)for(int p:x.near)x.pr[p].asked=1;
 if(prog&&can&&offl&&!x.rowasked&&x.secs+l>P("late",1.03)*x.usualsec+.02&&l<P("askleft",9)*x.usualsec){bool has=false;for(auto&[p,r]:x.pr)has|=l-imb*known(h,p)>cs;if(!has){x.rowasked=1;for(int p:x.peers)x.pr[p].asked=1;}}
 for(auto&[p,r]:x.pr){double tl=max((r.adj?P("atol",0.1):P("rtol",0.25))*l,P("mintol",1)*cs),mine=max(0.,r.s-(x.secs-r.sat));
  bool off=r.req&&(r.offering?fabs(l-mine)>tl:max(0.,r.h-(x.secs-r.hat))-(r.adj?P("oimb",1.1):imb)*l>P("olead",1)*cs),rq=r.asked&&(!r.reqsent||(!r.offered&&l>0&&mine<l-P("rqt",2)*tl));
  if(off||rq||r.dirty){if(off&&!r.offering)x.debt+=SM,w[p].debt+=SM,smalls++;r.offering|=off;r.reqsent=r.asked;r.dirty=0;r.s=l;r.sat=x.secs;E e{};e.type=7;e.back=l;e.cost=x.slow;e.m=r.asked;e.seen=r.offering;small(h,p,e);}}}
void hear(int h,E&e){Pr&r=w[h].pr[e.from];r.h=e.back;r.hat=w[h].secs;r.cost=e.cost;r.req=e.m;r.offered=e.seen;}
vector<deque<int>> GF,GB,GW;vector<int> GFL;
void wake(int h){W&x=w[h];if(x.busy)return;
 if(mode==3){double bt=1e18;int bc=-1,bk;for(auto&q:x.q){int c=q.c;
   if(GF[c].size()&&GFL[c]<limit[c]*(int)grp[x.g].size()){double t=GF[c][0]/double(pipes)+c-(x.q.size()==1?1e5:hs);if(t<bt)bt=t,bc=c,bk=0;}
   if(GB[c].size()){double t=GB[c][0]/double(pipes)+2*C-c;if(t<bt)bt=t,bc=c,bk=1;}}
  if(bc<0)for(auto&q:x.q)if(GW[q.c].size())bc=q.c,bk=2;
  if(bc<0)return;auto&d=bk==0?GF[bc]:bk==1?GB[bc]:GW[bc];int m=d[0];d.pop_front();GFL[bc]+=bk==0?1:bk==1?-1:0;x.debt+=bk<2?MSG:0;if(bk==1)qo(h,bc).nb=(m>=M*(1-splitn[bc]/double(max(qo(h,bc).quota,1))))?1e5:-1e5;start(h,bc,m,bk);return;}
 // chunk 0: take unstarted micro-batches from peers
 if(steal&&x.q[0].c==0){Q&q=x.q[0];
  if(steal==1&&q.wait.empty()&&(int)q.fl.size()<limit[0]){int b=-1;double bs=price(h,0)+x.slow*unit(0)*stealk;for(int p:x.peers)if(w[p].q[0].wait.size()&&price(p,0)>bs)bs=price(p,0),b=p;if(b>=0){int m=w[b].q[0].wait.back();w[b].q[0].wait.pop_back();q.wait.push_back(m);stolen++;x.debt+=2*SM;w[b].debt+=2*SM;}}
  if(steal==2&&q.wait.size()<=hb&&!x.asking&&x.asked<(int)x.peers.size()){x.asking=true;E e{};e.type=4;e.back=price(h,0);e.cost=x.slow*unit(0);e.seen=q.wait.size();small(h,x.peers[x.asked],e);}}
 if(P("hand",0)&&x.work>0)for(auto&q:x.q)while(q.wait.size()>P("keep",1)&&(q.c==0||P("hand",0)==1)){double left=backlog(h)+P("of",1)*futr(h);int b=-1;double bg=0;for(int p:x.near){double g=left+P("hs_",0)*(x.secs-w[p].secs)-P("himb",1.1)*(backlog(p)+P("of",1)*futr(p))-P("hk",1.5)*w[p].slow*unit(q.c);if(qo(p,q.c).wait.size()>P("hmax",999))continue;if(!q.c&&q.wait.size()>P("w0",999))continue;if(g>bg)bg=g,b=p;}if(b<0)break;
  auto it=P("hfirst",1)&&(q.c||P("first0",0))?min_element(q.wait.begin(),q.wait.end()):max_element(q.wait.begin(),q.wait.end());int m=*it;if(route[q.c][m]!=h)break;q.wait.erase(it);q.nf++;q.nb++;Q&o=qo(b,q.c);o.wait.push_back(m);if(P("proxy",0))prox[q.c][m]=h;o.nf--;o.nb--;double k=q.c?P("hmsg",1)*MSG:0;x.debt+=k+2*SM;w[b].debt+=k+2*SM;stolen++;gave(h,b,q.c);E e{};e.type=3;e.c=-1;e.t=now+LAT;e.to=b;push(e);}
 if(offl&&x.work>0){double left=backlog(h)+P("of",1)*futr(h);for(int it=0;it<4;it++){int b=-1;double bg=0.02;Q*bq=0;for(auto&q:x.q)if((q.c<C-1?q.bready.size():q.wait.size())>P("okeep",0)&&(q.c<P("omax",99)||q.c==C-1)&&!(bq&&P("olow",0)))bq=&q;if(!bq)break;CC=bq->c;left=leftc(h);
   for(int p:x.peers){double g=left-imb*known(h,p)-P("ok",1)*kslow(h,p)*unit(bq->c);if(startedN[bq->c]<M*P("ofrom",0))g=0;if(P("idle",0)&&!w[p].busy&&w[p].offq.empty()&&(bq->bready.size()+bq->wait.size())*x.slow>P("idle",0)*w[p].slow)g=max(g,0.03);if(g>bg)bg=g,b=p;}if(b<0)break;int m;
   if(bq->c==C-1){m=bq->wait.back();own[C-1][m]=h;bq->wait.pop_back();bq->nf++;startedN[bq->c]++;}else{auto it=P("ofirst",0)?min_element(bq->bready.begin(),bq->bready.end()):max_element(bq->bready.begin(),bq->bready.end());m=*it;bq->bready.erase(it);bq->fl.erase(find(bq->fl.begin(),bq->fl.end(),m));}bq->nb++;
   x.debt+=3*MSG+2*SM;w[b].debt+=3*MSG+2*SM;w[b].offq.push_back({bq->c,m});E e{};e.type=3;e.c=-1;e.t=now+LAT+3*MSG;e.to=b;push(e);offs++;gave(h,b,bq->c);left=backlog(h)+P("of",1)*futr(h);}}
 double bt=1e18;int bc=-1,bm,bk;int mem=0,cap=0;
 for(auto&q:x.q){int c=q.c;mem+=q.fl.size()+q.w.size();cap+=max(limit[c],splitn[c]);
  double L=limit[c];if(mode&&P("prop",0)&&c<C-1)L=ceil(L*q.quota*grp[x.g].size()/double(M));
  if(q.wait.size()&&q.fl.size()<L){int m=*min_element(q.wait.begin(),q.wait.end());double t=m/double(pipes)+c*P("pf",1)-(x.q.size()==1&&fpri?1e5:hs);if(t<bt)bt=t,bc=c,bk=0,bm=m;}
  for(int m:q.bready){double t=m/double(pipes)+C*P("pf",1)+(C-c)*P("pb",1);if(t<bt)bt=t,bc=c,bk=1,bm=m;}}
 bool off=false;for(auto&o:x.offq){double t=o[1]/double(pipes)+C*P("pf",1)+(C-o[0])*P("pb",1)-P("po",0);if(t<bt)bt=t,bc=o[0],bk=1,bm=o[1],off=true;}
 bool wf=false;if(P("wlate",0)){double o=0;for(int p:x.peers)o+=backlog(p)+futr(p);o/=x.peers.size();wf=backlog(h)+futr(h)>P("wlate",0)*o+P("wl2",1)*unit(0);}
 if(bc<0||mem>cap||wf)for(auto&q:x.q)if(q.w.size()){bc=q.c,bk=2,bm=q.w[0];off=false;}
 if(bc>=0){Q&q=qo(h,bc);
  if(off)x.offq.erase(find(x.offq.begin(),x.offq.end(),array<int,2>{bc,bm}));
  else if(bk==0){q.wait.erase(find(q.wait.begin(),q.wait.end(),bm));q.fl.push_back(bm);own[bc][bm]=h;startedN[bc]++;}
  else if(bk==1){q.bready.erase(find(q.bready.begin(),q.bready.end(),bm));q.fl.erase(find(q.fl.begin(),q.fl.end(),bm));}else q.w.pop_front();
  start(h,bc,bm,bk,off);}
 reports(h);
 if(mode&&info==2)for(auto&q:x.q)if(q.c&&startedN[q.c-1]<M)for(int u:q.up){Told&t=q.t[u];double cost=x.slow*unit(q.c),bel=max(0.,t.back-dcy*t.share*(now-t.at))+(t.got-t.gotAt)*cost;
   if(fabs(bel-price(h,q.c))>tol*cost){E e{};e.type=3;e.c=q.c-1;tell(h,q,u,e);small(h,u,e);}}
}
vector<array<int,2>> dummy; vector<vector<E>> pend;
void answer(int h,E&e){Q&q=w[h].q[0];int n=0;double mine=price(h,0),his=e.back,cost=w[h].slow*unit(0);while(q.wait.size()&&mine>his+stealk*e.cost){int m=q.wait.back();q.wait.pop_back();E z{};z.type=6;z.m=m;z.to=e.from;z.t=now+LAT;push(z);mine-=cost;his+=e.cost;n++;stolen++;}E z{};z.type=5;z.m=n;small(h,e.from,z);}
vector<int> assign(vector<int>&qu,bool rev){if(P("bres",0)==1){vector<tuple<double,double,int>> sl;int n=qu.size();for(int k=0;k<n;k++)for(int j=0;j<qu[k];j++)sl.push_back({(j+P("alpha",0))/qu[k],fmod(k/double(n)+rev*.5,1),k});sort(sl.begin(),sl.end());vector<int> r;for(auto&x:sl)r.push_back(get<2>(x));
  if(P("wave",0)){int Wv=pipes*P("wave",0);for(int i=0;i<M;i+=Wv)sort(r.begin()+i,r.begin()+min(M,i+Wv),[&](int a,int b){return fmod(a/double(n)+rev*.5,1)<fmod(b/double(n)+rev*.5,1);});}return r;}
 if(P("bres",0)==2){vector<int> o(M),r(M);iota(o.begin(),o.end(),0);sort(o.begin(),o.end(),[](int a,int b){return fmod(a*GOLD,1)<fmod(b*GOLD,1);});if(rev)rotate(o.begin(),o.begin()+M/2,o.end());int i=0;for(int k=0;k<(int)qu.size();k++)for(int j=0;j<qu[k];j++)r[o[i++]]=k;return r;}
 vector<int> o(M),r(M);iota(o.begin(),o.end(),0);stable_sort(o.begin(),o.end(),[](int a,int b){return make_pair(fmod(a%pipes*GOLD,1),fmod(a/pipes*GOLD,1))<make_pair(fmod(b%pipes*GOLD,1),fmod(b/pipes*GOLD,1));});if(rev)rotate(o.begin(),o.begin()+M/2,o.end());int i=0;for(int k=0;k<(int)qu.size();k++)for(int j=0;j<qu[k];j++)r[o[i++]]=k;return r;}
int main(int n,char**v){for(int i=1;i<n;i++){string s=v[i];auto e=s.find('=');A[s.substr(0,e)]=s.substr(e+1);}
 N=P("N",497);M=P("M",2048);C=P("C",8);two=P("two",0);vee=P("vee",0);G=two||vee?C/2:C;mode=P("mode",0);info=P("info",0);beside=P("beside",1);extra=P("extra",0);offl=P("offl",0);steal=P("steal",0);fpri=P("fpri",1);npeers=P("peers",7);
 MSG=P("msg",0.003);SM=P("sm",0.0007);LAT=P("lat",0.008);bias=P("bias",0);tol=P("tol",1);lim=P("lim",G==C?4:2);TAIL=P("tail",0.55);ragged=P("ragged",0);stealk=P("stealk",1);wq=P("wq",1);dcy=P("decay",1);imb=P("imb",1.3);horizon=P("hor",3);hs=P("hs",0);wwt=P("wwt",1);hb=P("hb",0);
 double scale=P("scale",1),tot=0,busy=0,mx=0,lastp=0;int cnt=0;vector<double> ends(G),idl(G);double npe=0;
 vector<vector<float>> real;if(A.count("trace")){ifstream f(A["trace"]);string l;while(getline(f,l)){stringstream s(l);real.emplace_back(istream_iterator<float>(s),istream_iterator<float>());}}
 for(int seed=0;seed<P("seeds",3);seed++){mt19937 r(seed);normal_distribution<double> g;uniform_real_distribution<double> U;spd.assign(N,vector<float>(NT));vector<double> base(N);
  double sw=P("swing",0.13),tau=P("tau",4),wh=P("white",0.15),br=P("burst",0.006),sp=P("spread",0.2);
  for(int h=0;h<N;h++){auto&s=spd[h];if(real.size()){s=real[h%real.size()];rotate(s.begin(),s.begin()+r()%s.size(),s.end());}else{double u=clamp(g(r)*sp,-0.55,0.45),x=g(r)*sw,a=exp(-DT/tau),bl=0;for(auto&y:s){x=a*x+g(r)*sw*sqrt(1-a*a);if(U(r)<br*DT)bl=-2*log(U(r));bl-=DT;y=exp(u+x+g(r)*wh)*(bl>0?0.5:1);}}}
  double mean=0;for(int h=0;h<N;h++)mean+=base[h]=accumulate(spd[h].begin(),spd[h].end(),0.)/spd[h].size();mean/=N;for(int h=0;h<N;h++){base[h]/=mean;for(auto&y:spd[h])y/=mean;}
  auto bl=PL("blocks"),gs=PL("groups");if(bl.empty())bl.assign(C,32./C);Fw.clear();Bw.clear();Ww.clear();stageOf.clear();
  for(int c=0;c<C;c++){Fw.push_back(bl[c]*0.0205*scale);Bw.push_back(bl[c]*0.034*scale);Ww.push_back(bl[c]*0.034*scale*P("def",0.19));stageOf.push_back(c<G?c:C-1-c);}
  vector<int> hs_(N);iota(hs_.begin(),hs_.end(),0);shuffle(hs_.begin(),hs_.end(),r);if(P("sorted",0))sort(hs_.begin(),hs_.end(),[&](int a,int b){return base[a]>base[b];});
  grp.assign(G,{});{vector<double> need(G);for(int c=0;c<C;c++)need[stageOf[c]]+=unit(c);for(int s=0;s<G;s++)need[s]*=1+P("tilt",0.02)*(s-(G-1)/2.);double t=accumulate(need.begin(),need.end(),0.),acc=0,lo=0;int s=0;for(int h:hs_){if(gs.size()?grp[s].size()>=gs[s]:(acc+base[h]/2)/N>(lo+need[s])/t)lo+=need[s],s=min(s+1,G-1);grp[s].push_back(h);acc+=base[h];}}
  pipes=0;for(auto&x:grp)pipes=max(pipes,(int)x.size()),shuffle(x.begin(),x.end(),r);limit.clear();splitn.clear();
  for(int c=0;c<C;c++){double later=0;for(int k=c+1;k<C;k++)later+=grp[stageOf[k]].size();limit.push_back(1+P("plus",0)*(c<C-1)+ceil((c?lim:P("lim0",lim))*later/grp[stageOf[c]].size()));splitn.push_back(P("cover",3)?min(ceil(P("cover",3)*min(c,G-1)*(Bw[c]-Ww[c])/Ww[c]/(C/G)),1.3*M/grp[stageOf[c]].size()):0);}
  w.assign(N,W());vector<double> est=base;for(int h=0;h<N;h++)w[h].slow=w[h].usual=1/base[h];now=0;
  for(int step=0;step<P("steps",12);step++){T0=now;vector<double> es=est;for(int h=0;h<N;h++)es[h]=w[h].risk>P("drop",9)?1e-3:est[h]/(1+P("k",0)*max(0.,w[h].risk-P("r0",0)));{int z=0;for(auto e:es)z+=e<0.01;moved+=z;}len.assign(M,1);for(auto&l:len)l=exp(g(r)*ragged-ragged*ragged/2);route.assign(C,vector<int>(M));own.assign(C,vector<int>(M,-1));startedN.assign(C,0);prox=own;vector<int> rank(N);
   for(int s=0;s<G;s++){auto&gr=grp[s];vector<int> qu(gr.size());priority_queue<pair<double,int>> pq;for(int k=0;k<(int)gr.size();k++)pq.push({-1/es[gr[k]],k}),rank[gr[k]]=k;for(int i=0;i<M;i++){int k=pq.top().second;pq.pop();qu[k]++;pq.push({-(qu[k]+1)/es[gr[k]],k});}
    int rows=gr.size()<=20?1:4*ceil(gr.size()/48.);
    for(int k=0;k<(int)gr.size();k++){W&x=w[gr[k]];x.g=s;x.q.clear();x.secs=x.work=x.debt=0;x.asked=0;x.asking=false;x.peers.clear();for(int j=1;j<(int)gr.size();j++){int o=(k+j)%gr.size();if(o%rows==k%rows&&(int)x.peers.size()<npeers)x.peers.push_back(gr[o]);}x.near.clear();int R=P("band",0);for(int j=-R;j<=R;j++)if(j&&k+j>=0&&k+j<(int)gr.size())x.near.push_back(gr[k+j]);if(!R)x.near=x.peers;if(P("same",0))x.peers=x.near;x.pr.clear();x.rowasked=0;x.qwork=0;if(P("hand",0))for(int p:x.near){x.pr[p].adj=1;if(!count(x.peers.begin(),x.peers.end(),p))x.peers.push_back(p);}for(int c=0;c<C;c++)if(stageOf[c]==s)x.qwork+=qu[k]*unit(c);}
    for(int c=0;c<C;c++)if(stageOf[c]==s){auto a=assign(qu,two&&c>=G);for(int m=0;m<M;m++)route[c][m]=gr[a[m]];for(int k=0;k<(int)gr.size();k++){Q q;q.c=c;q.quota=q.due=qu[k];w[gr[k]].q.push_back(q);}}}
   for(int c=0;c+1<C;c++){auto&gr=grp[stageOf[c+1]];int n=gr.size();for(int m=0;m<M;m++){int h=route[c][m],d=route[c+1][m];Q&q=qo(h,c);q.share[-d-1]+=1./q.quota;if(mode==1){for(int b=-beside;b<=beside;b++)q.v[gr[(rank[d]+b+n)%n]];}else q.v[d];}
    if(mode==1||mode==2)for(int h:grp[stageOf[c]]){Q&q=qo(h,c);int home=q.v.empty()?0:rank[q.v.begin()->first];home=(rank[h]*n/grp[stageOf[c]].size()+(two&&c+1==G?n/2:0))%n;if(q.v.empty())q.v[gr[home]];for(int j=1;j<=extra;j++)q.v[gr[(home+int(n*fmod((j+c*extra)*GOLD,1)))%n]];for(auto&p:q.v){q.down.push_back(p.first);qo(p.first,c+1).up.push_back(h);}npe+=q.down.size()*(step==2)/double(N);}}
   if(mode==1||mode==2)for(int c=0;c+1<C;c++)for(int h:grp[stageOf[c]]){Q&q=qo(h,c);for(int d:q.down){Q&o=qo(d,c+1);double sh=1./o.up.size()/(C/G);q.share[d]=sh;o.t[h].share=sh;q.v[d].cost=unit(c+1)/est[d];q.v[d].at=now;o.t[h].at=now;w[h].debt+=SM/2;w[d].debt+=SM/2;}}
   GF.assign(C,{});GB=GW=GF;GFL.assign(C,0);pend.assign(N,{});
   for(int m=0;m<M;m++)(mode==3?GF[0]:w[route[0][m]].q[0].wait).push_back(m);
   if(mode==1||mode==2)for(int c=0;c+1<C;c++)for(int h:grp[stageOf[c]]){Q&q=qo(h,c);for(int d:q.down)q.v[d].back=qo(d,c+1).t[h].back=price(d,c+1);}
   for(int h=0;h<N;h++)wake(h);
   vector<double> last(C,0);int done=0;
   while(ev.size()){E e=ev.top();ev.pop();now=e.t;int h=e.to;W&x=w[h];
    if(e.type==0){x.busy=false;x.until=0;double s=now-x.t0;x.secs+=s;x.work+=x.wk;x.stall+=max(0.,s-P("st",2)*x.wk*x.usual);double d=exp(-x.wk/horizon);x.rs=x.rs*d+s;x.rw=x.rw*d+x.wk;x.slow=P("recent",0.7)*x.rs/x.rw+(1-P("recent",0.7))*x.usual;int c=x.c,m=x.m;Q&q=qo(h,c);last[c]=now;E z{};z.t=now+LAT;z.m=m;z.from=h;z.back=-1;if(int p=prox[c][m];p>=0&&x.k<2&&(x.k?c>0:c<C-1)){int n=x.k?1:2;z.t+=n*0.08*w[p].slow;w[p].debt+=2*n*MSG;}
     if(mode==3){int wc=c;auto ins=[&](deque<int>&d){d.insert(lower_bound(d.begin(),d.end(),m),m);};if(x.k==0){if(c<C-1)ins(GF[wc=c+1]);else ins(GB[c]);}else if(x.k==1){if(x.split)GW[c].push_back(m);if(c)ins(GB[wc=c-1]);else done++;}wake(h);for(int o:grp[stageOf[wc]])wake(o);for(int o:grp[x.g])wake(o);continue;}
     if(x.k==0){if(c==C-1)q.bready.push_back(m);else{z.type=1;z.c=c+1;z.to=choose(h,q,m);own[c+1][m]=z.to;qo(route[c+1][m],c+1).due--;push(z);}}
     else if(x.k==1){if(x.split)q.w.push_back(m);if(c){z.type=2;z.c=c-1;z.to=own[c-1][m];if(x.off){int o=own[c][m];if(!(P("direct",0)==2||(P("direct",0)==1&&count(x.near.begin(),x.near.end(),o)))){z.type=8;z.seen=z.to;z.to=o;}}else if(mode)tell(h,q,z.to,z);push(z);}else done++;}
     for(auto&p:pend[h])if(p.type==8){p.type=2;p.to=p.seen;p.t=now+LAT+2*MSG;push(p);}else hear(h,p);pend[h].clear();}
    else if(e.type==1){Q&q=qo(h,e.c);q.wait.push_back(e.m);q.t[e.from].got++;x.debt+=MSG;}
    else if(e.type==2||e.type==3){if(e.c>=0){Q&q=qo(h,e.c);if(e.type==2)q.bready.push_back(e.m),x.debt+=MSG;else if(x.busy)x.debt+=SM;if(e.back>=0){View&v=q.v[e.from];v.back=e.back;v.cost=e.cost;v.seen=e.seen;v.at=now-LAT;}}}
    else if(e.type==4){x.debt+=SM;if(x.busy)pend[h].push_back(e);else answer(h,e);}
    else if(e.type==8){if(x.busy)pend[h].push_back(e);else{e.type=2;e.to=e.seen;e.t=now+LAT+2*MSG;push(e);}}
    else if(e.type==7){if(x.busy)x.debt+=SM,pend[h].push_back(e);else hear(h,e);}
    else if(e.type==5){x.debt+=SM;x.asking=false;x.asked++;}
    else if(e.type==6)x.q[0].wait.push_back(e.m);
    wake(h);}
   if(done!=M){printf("deadlock %d\n",done);return 1;}
   if(P("dump",0)){if(step>=4)for(auto&r:recs)fprintf(stderr,"%d %d %d %d %d %f %f %f %d\n",step,r.h,r.c,r.m,r.k,r.a,r.b,r.wk,r.off);recs.clear();}
   double end=0,lp=0;for(int c=0;c<C;c++)end=max(end,last[c]+TAIL*(0.5+0.5*bl[c]/4)),lp=max(lp,last[c]);now=end+0.1;double b=0,m2=0;
   for(int h=0;h<N;h++){W&x=w[h];b+=x.secs;m2=max(m2,x.secs);if(x.work)x.risk+=P("ra",0.3)*(x.stall/x.secs-x.risk);else x.risk*=0.97;x.stall=0;if(x.work){double bz=x.secs*x.qwork/x.work;x.usualsec=x.usualsec?(x.usualsec+min(bz,x.usualsec*1.05))/2:bz;x.usual+=0.35*(x.secs/x.work-x.usual);est[h]+=P("ea",0.5)*(x.work/x.secs-est[h]);}if(step>=2)idl[x.g]+=x.secs/grp[x.g].size();}
   if(step>=P("warm",5)){tot+=now-T0;busy+=b/N;mx+=m2;lastp+=lp-T0;cnt++;for(int s=0;s<G;s++)ends[s]+=max(last[s],G<C?last[C-1-s]:0)-T0;}}}
 double k=P("seeds",3)*P("steps",12)*N;printf("step %.3f busy %.2f max %.2f | moved %.3f offl %.2f stolen %.2f small %.1f down %.1f |",tot/cnt,busy/cnt,mx/cnt,moved/k,offs/k,stolen/k,smalls/k,npe/P("seeds",3));if(P("v",0))for(int s=0;s<G;s++)printf(" %.1f/%.1f",idl[s]/cnt,ends[s]/cnt);puts("");}
