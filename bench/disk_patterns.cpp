#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <cstring>
#include <string>
#include <thread>
#include <vector>
#include <random>
char* huge(size_t n){char*p=(char*)mmap(0,n+(2<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);p=(char*)(((size_t)p+(2<<20)-1)&~((2ul<<20)-1));madvise(p,n,MADV_HUGEPAGE);memset(p,1,n);return p;}
// writers, file MiB, write KiB, flags: c copy into own buffer, s sync each, f fallocate
int main(int,char**v){int W=atoi(v[1]);size_t F=atoi(v[2])*(1ul<<20),B=atoi(v[3])*1024ul;std::string o=v[4];auto has=[&](char c){return o.find(c)!=o.npos;};
size_t S=256<<20;char*src=huge(S);std::mt19937_64 r;for(size_t i=0;i<S/8;i++)((size_t*)src)[i]=r();
std::vector<char*>b;for(int i=0;i<W;i++)b.push_back(huge(std::max(B,2ul<<20)));
size_t T=8ul<<30;std::atomic<size_t> n=0;system("mkdir -p dd");auto t=std::chrono::steady_clock::now();std::vector<std::thread> th;
for(int w=0;w<W;w++)th.emplace_back([&,w]{for(size_t i;(i=n++)<T/F;){int f=open(("dd/"+std::to_string(i)).c_str(),O_WRONLY|O_CREAT|O_DIRECT,0600);if(has('f'))fallocate(f,0,0,F);
for(size_t p=0;p<F;p+=B){if(has('c'))memcpy(b[w],src+(i*F+p)%S,B);if(write(f,has('c')?b[w]:src,B)!=B)abort();}
if(has('t')){fcntl(f,F_SETFL,0);write(f,src,30000);}
if(has('s')){fsync(f);int d=open("dd",O_RDONLY);fsync(d);close(d);}close(f);}});
for(auto&x:th)x.join();int d=open("dd",O_RDONLY);fsync(d);printf("%.2f ",T/std::chrono::duration<double>(std::chrono::steady_clock::now()-t).count()/1e9);system("rm -rf dd; sync -f .");}
