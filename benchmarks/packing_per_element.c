#include <stdint.h>
#include <string.h>
typedef uint64_t U __attribute__((aligned(1)));
/* per element: 2 bits of top, 3 bits of shift, against the block */
long enc(const int64_t*v,long n,uint8_t*o){uint8_t*p=o+n/64*2;uint64_t acc=0;unsigned f=0;
 for(long b=0;b<n/64;b++,v+=64){uint64_t any=0,m[64],c[64],l[64];for(int i=0;i<64;i++)any|=m[i]=v[i]<0?-v[i]:v[i];
  if(!any){o[2*b]=0;continue;} long T=64-__builtin_clzll(any),lo=__builtin_ctzll(any);o[2*b]=T;o[2*b+1]=lo;
  for(int i=0;i<64;i++){long d=T-64+__builtin_clzll(m[i]|1ull<<lo);d=d>3?3:d;uint64_t x=m[i]|1ull<<(T-1);long q=63-__builtin_clzll(x&-x)-lo;q=q>7?7:q;
   long a=lo+q+(q<7),w=T-d-(d<3)-a;w=w<0?0:w;c[i]=d|q<<2|((uint64_t)v[i]>>63)<<5|((m[i]>>a)&((1ull<<w)-1))<<6;l[i]=w+6;}
  for(int i=0;i<64;i++){acc|=c[i]<<f;*(U*)p=acc;f+=l[i];p+=f>>3;acc>>=f&56;f&=7;}}
 return p-o+8;}
void dec(const uint8_t*o,long n,int64_t*v){const uint8_t*p=o+n/64*2;uint64_t pos=0;
 for(long b=0;b<n/64;b++,v+=64){long T=o[2*b],lo=o[2*b+1];if(!T)continue;
  for(int i=0;i<64;i++){uint64_t x=*(U*)(p+(pos>>3))>>(pos&7);long d=x&3,q=x>>2&7,a=lo+q+(q<7),w=T-d-(d<3)-a;w=w<0?0:w;pos+=w+6;
   uint64_t m=(x>>6&((1ull<<w)-1))<<a|(uint64_t)(q<7)<<(lo+q)|(uint64_t)(d<3)<<(T-d-1);int64_t s=-(x>>5&1);v[i]+=(m^s)-s;}}}
