import os, sys, time, threading, tempfile
from pathlib import Path
from harness import Bench
def s():
    d=[l.split() for l in open('/proc/diskstats') if ' vda ' in l][0]
    c=list(map(int,open('/proc/stat').readline().split()[1:9]))
    return time.monotonic(),int(d[9])*512,c[0]+c[1]+c[2]+c[5]+c[6],int(d[11])
bench=Bench(Path(tempfile.mkdtemp(dir='/var/tmp')),1,False)
for n,v in enumerate(sys.argv[1:]):
    out=[]
    for sizes,files in (("real",16000),("small",1200000)):
        with bench.site(files,sizes=sizes) as site:
            site.repo.env.update(x.split('=') for x in v.split(','))
            o=[];go=True
            def w():
                a=s()
                while go:
                    time.sleep(.25);b=s();t=b[0]-a[0];o.append(f"{(b[1]-a[1])/t/1e9:.1f}/{(b[2]-a[2])/t/100:.0f}/{b[3]}");a=b
            t=threading.Thread(target=w);t.start();r=site.backup();go=False;t.join()
            out.append(f"{sizes} {r.seconds:.2f}s {r.cpu_share*32*r.seconds:.0f}cpu")
            if n==0: print(*o)
    print(v,*out,flush=True)
