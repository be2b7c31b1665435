// throw-away: one step on one-core hosts replaying measured slowness
#include <bits/stdc++.h>
using namespace std;
map<string,double> O; double opt(const char*k,double d){auto i=O.find(k);return i==O.end()?d:i->second;}
vector<vector<double>> SL; vector<double> MEAN;
int M=96,NW=64,NB=24; double F1=8.7,B1=17,BS=11,W1=7.2,MSG=4.5,PAR=.445,LAT=5;
double SEND=9.5,RK=5,RU=3,AMSG=.6; // ms per MB: send, kernel receive, user receive
struct Lay{vector<int> blocks,sizes; int mode,sort;}; // mode 0 one-way,1 two-way,2 V
struct Ev{double t;int k,w,a,b,c;bool operator<(const Ev&o)const{return t>o.t;}};
const double G=(sqrt(5)-1)/2;
struct Wk{int host,stage,rank;double off,busy=0,work=0,rs=0,rw=0,vote=0;bool idle=true;long tok=0;
 vector<array<int,4>> rdy; // chunk,mb,kind,helper-for(-1)
 deque<array<int,3>> def; vector<int> ch; map<int,int> leftF,leftB,firstsplit,ar,got,tot; int pend=-1; array<int,4> cur; double t0;int nin=0;deque<array<int,3>> fw;};
int o_off,o_wl,o_prio,o_dyn,o_direct,o_arp,o_word,o_woff,o_steady,o_split,o_rr,o_free; double o_commit,o_margin,o_imb;
int RL;double stat_[8],QO,SW,SZ;
double step(const Lay&L,mt19937&R){
 int S=L.sizes.size(),C=L.blocks.size(); vector<int> st(C); for(int c=0;c<C;c++)st[c]=(c/S)%2?S-1-c%S:c%S;
 vector<int> hs(NW);iota(hs.begin(),hs.end(),0); vector<double> nz(NW);{normal_distribution<double> Z(0,1);double sn=opt("sn",.16);for(auto&x:nz)x=exp(sn*Z(R));}auto mean=[&](int h){return MEAN[h%64]*nz[h];};
 sort(hs.begin(),hs.end(),[&](int a,int b){return mean(a)<mean(b);});
 if(L.sort==0){vector<int> x(NW),y(NW);iota(x.begin(),x.end(),0);sort(x.begin(),x.end(),[&](int a,int b){return fmod(a*G,1)<fmod(b*G,1);});for(int i=0;i<NW;i++)y[i]=hs[x[i]];hs=y;}
 vector<Wk> W(NW); vector<vector<int>> grp(S),q(S); int n=0,P=*max_element(L.sizes.begin(),L.sizes.end());
 normal_distribution<double> N(0,.04);
 for(int s=0;s<S;s++){shuffle(hs.begin()+n,hs.begin()+n+L.sizes[s],R);for(int r=0;r<L.sizes[s];r++,n++){W[n].host=hs[n]%64;W[n].stage=s;W[n].rank=r;W[n].off=R()%100000;grp[s].push_back(n);}
  q[s].assign(L.sizes[s],0);vector<double> e;for(int w:grp[s])e.push_back(MEAN[W[w].host]*exp(N(R)*!o_steady));
  for(int m=0;m<M;m++){int b=0;for(int r=0;r<L.sizes[s];r++)if((q[s][r]+1+QO)*e[r]<(q[s][b]+1+QO)*e[b])b=r;q[s][b]++;}}
 vector<int> ord(M);iota(ord.begin(),ord.end(),0);sort(ord.begin(),ord.end(),[&](int a,int b){return make_pair(fmod(a%P*G,1),fmod(a/P*G,1))<make_pair(fmod(b%P*G,1),fmod(b/P*G,1));});
 vector<vector<int>> own(C,vector<int>(M));
 for(int c=0;c<C;c++){int s=st[c],i=(L.mode==1&&c>=S)?M/2:0;
  if(o_rr){vector<pair<double,int>> sl;for(int r=0;r<L.sizes[s];r++)for(int k=0;k<q[s][r];k++)sl.push_back({(k+.5)/q[s][r]+1e-3*(R()%100),r});sort(sl.begin(),sl.end());for(int m=0;m<M;m++)own[c][m]=grp[s][sl[m].second];}
  else for(int r=0;r<L.sizes[s];r++)for(int k=0;k<q[s][r];k++)own[c][ord[i++%M]]=grp[s][r];
  for(int w:grp[s]){W[w].ch.push_back(c);W[w].leftF[c]=W[w].leftB[c]=q[s][W[w].rank];W[w].ar[c]=0;
   vector<int> ms;for(int m=0;m<M;m++)if(own[c][m]==w)ms.push_back(m);int sp=min((int)ms.size(),(int)ceil(3.*min(c,S-1)*BS/W1/(C/S)));if(o_split==0)sp=0;if(o_split==2)sp=ms.size();if(o_split>2)sp=min(sp,o_split-2);
   W[w].firstsplit[c]=sp&&c?ms[ms.size()-sp]:1e9;}}
 auto bl=[&](int c){return L.blocks[c]+.1*(c==0)+.12*(c==C-1);};
 auto slow=[&](Wk&w,double t){if(o_steady)return MEAN[w.host];auto&v=SL[w.host];return v[(long)(t/5+w.off)%v.size()];};
 auto dur=[&](Wk&w,double t,double x){double t0=t;while(1){double s=slow(w,t);if(x*s<=5)return t+x*s-t0;x-=5/s;t+=5;}};
 priority_queue<Ev> Q; double now=0;
 auto start=[&](int i,double x,int pend){Wk&w=W[i];w.idle=false;w.pend=pend;w.t0=now;w.busy=max(now,w.busy);w.busy+=dur(w,w.busy,x);Q.push({w.busy,0,i});};
 auto left=[&](Wk&w){double x=0;for(int c:w.ch)x+=bl(c)*(w.leftF[c]*F1+w.leftB[c]*B1)+(w.leftF[c]+w.leftB[c])*MSG;for(auto&d:w.def)x+=W1*d[2];return x;};
 auto sp=[&](Wk&w){return w.rw?.7*w.rs/w.rw+.3*MEAN[w.host]:MEAN[w.host];};
 vector<vector<int>> owners(C); vector<vector<int>> fin(C); vector<int> holdn(C,0);
 auto mb=[&](int c){return L.blocks[c]*PAR+.06*(c==0)+.05*(c==C-1);};
 vector<vector<double>> sw(S);for(int s=0;s<S;s++){int n=L.sizes[s];double av=(double)M/n,t=0;vector<int> so=q[s];sort(so.begin(),so.end());bool ne=so.back()-so[0]>1;for(int r=0;r<n;r++){double x=ne?clamp(1+SW*(q[s][r]/av-1),.1,2.):1;if(SZ&&q[s][r]<so[(int)(SZ*n)])x=0;sw[s].push_back(x);t+=x;}for(auto&x:sw[s])x*=n/t;}
 // slices: owner[c][r] is who sums slice r
 for(int c=0;c<C;c++)owners[c]=grp[st[c]];
 vector<vector<int>> cnt(C),summed(C); for(int c=0;c<C;c++)cnt[c].assign(L.sizes[st[c]],0),summed[c]=cnt[c];
 vector<vector<vector<char>>> sent(C);for(int c=0;c<C;c++)sent[c].assign(L.sizes[st[c]],vector<char>(L.sizes[st[c]],0));
 vector<vector<char>> open(C);for(int c=0;c<C;c++)open[c].assign(L.sizes[st[c]],!o_dyn);
 function<void(int)> go=[&](int i){Wk&w=W[i];if(!w.idle||w.vote)return;
  // offloading, with free knowledge
  if(o_off&&w.work>0){for(int again=1;again;){again=0;double my=left(w)*sp(w);
   int bi=-1,bp=-1;double bg=0;
   for(int j=0;j<(int)w.rdy.size();j++){auto&p=w.rdy[j];if(p[3]>=0||p[2]==3)continue;int c=p[0];bool rer=p[2]==0&&c!=C-1; if(p[2]==1&&c==C-1)continue;
    for(int k:grp[w.stage])if(k!=i&&!W[k].ar[c]&&(!rer||abs(k-i)==1)){double lead=my-(rer?1.1:o_imb)*(left(W[k])*sp(W[k]))-20-(rer?1:o_margin)*bl(c)*(F1+B1)*sp(W[k])+1e-3*p[1];if(lead>bg)bg=lead,bi=j,bp=k;}}
   if(bi>=0&&w.rs+my>1.03*MEAN[w.host]*0){auto p=w.rdy[bi];int c=p[0];w.rdy.erase(w.rdy.begin()+bi);w.leftB[c]--;if(p[2]==0)w.leftF[c]--;W[bp].leftF[c]++;W[bp].leftB[c]++;
    w.busy=max(w.busy,now)+MSG*(1+p[2]);stat_[0]++;
    if(p[2]==0&&c!=C-1){own[c][p[1]]=bp;Q.push({w.busy+LAT,1,bp,c,p[1],0});}else{Q.push({w.busy+LAT,5,bp,c,p[1],i});w.nin+=!o_direct&&c;}again=1;}
   else if(o_woff&&w.def.size()&&w.leftB[w.def.back()[0]]<o_woff){auto d=w.def.back();int c=d[0];if(d[2]==L.blocks[c]){for(int k:grp[w.stage])if(k!=i&&!W[k].ar[c]){double lead=my-(left(W[k])+bl(c)*(F1+B1)+20)*sp(W[k])-60;if(lead>bg)bg=lead,bp=k;}
     if(bp>=0){w.def.pop_back();W[bp].leftF[c]++;W[bp].leftB[c]++;w.busy=max(w.busy,now)+2*MSG;Q.push({w.busy+LAT,5,bp,c,d[1],999});again=1;stat_[1]++;}}}}}
  for(int j=0;j<(int)w.rdy.size();j++)if(w.rdy[j][2]==3){auto p=w.rdy[j];w.rdy.erase(w.rdy.begin()+j);w.nin--;w.cur=p;return start(i,MSG,3);}
  auto arwork=[&]()->bool{
   auto fwd=[&](){auto f=w.fw.front();w.fw.pop_front();int c=f[0];w.cur={c,f[1],f[2],0};start(i,AMSG+mb(c)/L.sizes[w.stage]*sw[w.stage][f[2]]*3.45*(SEND-1),W[f[1]].rank>=0&&f[2]==w.rank?6:5);return true;};
   if(w.fw.size())return fwd();
   for(int k=w.ch.size()-1;k>=0;k--){int c=w.ch[k],n=L.sizes[w.stage];double sl=mb(c)/n;
    if(!w.ar[c]){bool d=!w.leftB[c];for(auto&x:w.def)if(x[0]==c)d=false;if(!d)continue;w.ar[c]=1;fin[c].push_back(i);
     if(RL&&cnt[c][w.rank]==n-1){stat_[1]++;sent[c][w.rank][w.rank]=1;cnt[c][w.rank]=n;summed[c][w.rank]=2*n;w.got[c]++;for(int k=1;k<=RL;k++)w.fw.push_back({c,grp[w.stage][(w.rank+k)%n],w.rank});start(i,n*sl*sw[w.stage][w.rank]*4.3*RU,-1);return true;}
     if(o_dyn){open[c][w.rank]=1; if((int)fin[c].size()>=n-o_dyn){int k2=0;for(int r=0;r<n;r++)if(!open[c][r])open[c][r]=1,owners[c][r]=fin[c][k2++%fin[c].size()];} for(int x:grp[w.stage])if(x!=i)Q.push({now+LAT,6,x});}}
    if(w.ar[c]==2)continue;
    for(int d=1;d<=n;d++){int r=(w.rank+d)%n;if(open[c][r]&&!sent[c][w.rank][r]){sent[c][w.rank][r]=1;w.cur={c,r,0,0};start(i,owners[c][r]==i?0:AMSG+sl*sw[w.stage][r]*4.3*SEND,4);return true;}}
    for(int r=0;r<n;r++)if(owners[c][r]==i&&open[c][r]){ if(summed[c][r]<cnt[c][r]&&summed[c][r]<n){summed[c][r]++;start(i,sl*sw[w.stage][r]*4.3*RU,-1);return true;}
      if(summed[c][r]>=n&&summed[c][r]<2*n){int to=grp[w.stage][(w.rank+summed[c][r]++ +1)%n];w.cur={c,to,r,0};start(i,to==i?0:AMSG+sl*sw[w.stage][r]*3.45*(SEND-1),5);return true;}}
    if(w.tot[c]<w.got[c]){w.tot[c]++;start(i,sl*3.45*RU,-1);return true;}
    if(w.tot[c]==n)w.ar[c]=2;}
   return false;};
  if(o_arp&&arwork())return;
  int b=-1;double bt=1e18;for(int j=0;j<(int)w.rdy.size();j++){auto&p=w.rdy[j];bool f=p[2]==0&&p[3]<0;
   double t=p[1]/(double)P+(f?p[0]:2*C-p[0]); if(o_prio==1)t+=f*1000;if(o_prio==2)t-=f*1000;if(o_prio==3)t=-(f?p[0]:2*C-p[0])+p[1]*1e-3;
   if(o_prio==4)t=(f?p[0]:2*C-p[0])+p[1]*1e-3; if(o_prio>=10)t=p[1]/(double)P*(o_prio/10.)+(f?p[0]:2*C-p[0]);
   if(p[2]==1&&(p[0]==C-1&&o_prio!=2&&o_prio!=4&&0||p[3]>=0))t=-1e9;if(t<bt)bt=t,b=j;}
  if(b>=0){auto p=w.rdy[b];w.rdy.erase(w.rdy.begin()+b);w.cur=p;int c=p[0];bool s=p[2]==1&&p[3]<0&&p[1]>=w.firstsplit[c];
   double x=p[2]==0?F1*bl(c)+MSG*(p[3]<0):(s?BS:B1)*bl(c)+MSG*(c?1:.4);if(s&&L.blocks[c])w.def.push_back({c,p[1],L.blocks[c]});w.tok=x*1000;return start(i,x,p[2]);}
  if(arwork())return;
  if(w.def.size()){int j=0;if(o_word)for(int k=0;k<(int)w.def.size();k++)if(w.def[k][0]>w.def[j][0])j=k;auto&d=w.def[j];int k=o_wl?1:d[2];d[2]-=k;if(!d[2])w.def.erase(w.def.begin()+j);w.tok=k*W1*1000;return start(i,k*W1,2);}
  bool d=!w.nin&&w.fw.empty();for(int c:w.ch)d&=w.ar[c]==2;if(d)w.vote=max(now,w.busy);};
 for(int m=0;m<M;m++)W[own[0][m]].rdy.push_back({0,m,0,-1});
 for(int i=0;i<NW;i++)go(i);
 auto net=[&](Wk&w,double x){x*=slow(w,now);w.busy=max(w.busy,now)+x;if(w.idle){w.idle=false;w.pend=-1;Q.push({w.busy,0,(int)(&w-&W[0])});}};
 while(Q.size()){Ev e=Q.top();Q.pop();now=e.t;Wk&w=W[e.w];
  if(e.k==0){if(w.busy>now+1e-9){Q.push({w.busy,0,e.w});continue;} w.idle=true;auto p=w.cur;int c=p[0];
   if(w.pend>=0&&w.pend<=2){double x=w.tok/1000.,d=exp(-x/500);w.work+=x;w.rs=w.rs*d+now-w.t0;w.rw=w.rw*d+x;stat_[2]+=(now-w.t0)/NW;}
   if(w.pend==0){w.leftF[c]--;if(c==C-1||p[3]>=0)w.rdy.push_back({c,p[1],1,p[3]});else Q.push({now+LAT,1,own[c+1][p[1]],c+1,p[1],0});}
   if(w.pend==1){w.leftB[c]--;if(c&&p[3]!=999){if(p[3]>=0&&!o_direct)Q.push({now+LAT,1,p[3],c,p[1],3});else Q.push({now+LAT,1,own[c-1][p[1]],c-1,p[1],1});}}
   if(w.pend==3)Q.push({now+LAT,1,own[c-1][p[1]],c-1,p[1],1});
   if(w.pend==4)Q.push({now+(owners[c][p[1]]==e.w?0:LAT),2,owners[c][p[1]],c,p[1],e.w});
   if(w.pend==6)Q.push({now+LAT,3,p[1],c,p[2],-1});
   if(w.pend==5)Q.push({now+(p[1]==e.w?0:LAT),3,p[1],c,p[2],e.w});
  }else if(e.k==1)w.rdy.push_back({e.a,e.b,e.c,-1});
  else if(e.k==5)w.rdy.push_back({e.a,e.b,0,e.c});
  else if(e.k==2){cnt[e.a][e.b]++;if(e.c!=e.w)net(w,AMSG+mb(e.a)/L.sizes[w.stage]*sw[w.stage][e.b]*4.3*RK);}
  else if(e.k==3){w.got[e.a]++;if(e.c==-1){int n=L.sizes[w.stage],k=(w.rank-e.b+n)%n;for(int j=k+RL;j<n;j+=RL)w.fw.push_back({e.a,grp[w.stage][(e.b+j)%n],e.b});}if(e.c!=e.w)net(w,AMSG+mb(e.a)/L.sizes[w.stage]*sw[w.stage][e.b]*3.45*RK);}
  go(e.w);}
 double end=0;for(auto&w:W){if(!w.vote){fprintf(stderr,"stuck\n");exit(1);}end=max(end,w.vote);}
 double pm=0;for(int s=0;s<S;s++){double x=0;for(int c=0;c<C;c++)if(st[c]==s)x+=mb(c);pm=max(pm,x);}
 return end+o_commit+14*pm;}
double ev(const Lay&L,int n,int seed=1){double s=0;fill(stat_,stat_+8,0);for(int i=0;i<n;i++){mt19937 R(seed*7919+i);s+=step(L,R);}return s/n;}
void show(const Lay&L,double v,int n){printf("%.0f mode%d sort%d b",v,L.mode,L.sort);for(int b:L.blocks)printf(" %d",b);printf(" | g");for(int b:L.sizes)printf(" %d",b);printf(" | moves %.1f %.1f passes %.0f\n",stat_[0]/n,stat_[1]/n,stat_[2]/n);fflush(stdout);}
vector<int> ints(string s){vector<int> v;stringstream x(s);string t;while(getline(x,t,','))v.push_back(stoi(t));return v;}
int main(int n,char**a){ifstream f("hosts.txt");int k;while(f>>k){vector<double> v(k);double s=0;for(auto&x:v)f>>x,s+=1/x;SL.push_back(v);MEAN.push_back(k/s);}
 Lay L{ints(a[1]),ints(a[2]),0,0};for(int i=3;i<n;i++){string s=a[i];auto p=s.find('=');O[s.substr(0,p)]=stod(s.substr(p+1));}
 L.mode=opt("mode",L.blocks.size()>L.sizes.size());L.sort=opt("sort",L.mode==0);
 if(opt("c64",0)){M=256;F1=19;B1=33;BS=26.5;W1=8;MSG=6;PAR=.198;}
 o_off=opt("off",1);o_wl=opt("wl",0);o_prio=opt("prio",0);o_dyn=opt("dyn",0);o_direct=opt("direct",0);o_arp=opt("arp",0);o_word=opt("word",0);o_woff=opt("woff",0);o_steady=opt("steady",0);o_split=opt("split",1);o_rr=opt("rr",0);o_commit=opt("commit",50);o_margin=opt("margin",1.4);o_imb=opt("imb",1.3);
 double k2=opt("net",1);SEND*=k2*.6;RK*=k2*.8;RU*=k2*.5;
 RL=opt("relay",0);QO=opt("qo",0);SW=opt("sw",2);SZ=opt("sz",0);
 int N=opt("n",300);
 if(opt("search",0)){int n0=opt("search",0);double best=ev(L,n0);mt19937 R(5);for(int it=0;it<opt("its",120);it++){Lay X=L;int C=X.blocks.size(),S=X.sizes.size();int t=R()%3;
   if(t){int i=R()%C,j=R()%C;if(i==j||X.blocks[i]<=(i&&i<C-1))continue;X.blocks[i]--;X.blocks[j]++;
     auto so=[&](int c){return (c/S)%2?S-1-c%S:c%S;};int si=so(i),sj=so(j);if(si!=sj){int d=round((double)NW/accumulate(X.blocks.begin(),X.blocks.end(),0))-R()%2;if(X.sizes[si]-d<3)continue;X.sizes[si]-=d;X.sizes[sj]+=d;}}
   else{int i=R()%S,j=R()%S;if(i==j||X.sizes[i]<4)continue;X.sizes[i]--;X.sizes[j]++;}
   double v=ev(X,n0);if(v<best)best=v,L=X;}}
 show(L,ev(L,N,2),N);}
