# drive.py warmup seconds rounds variant... ; variant = "k=v,k=v"
import sys,os,time,struct,glob,subprocess
w,d,n=float(sys.argv[1]),float(sys.argv[2]),int(sys.argv[3]); vs=sys.argv[4:]; TR=os.environ['TR']
f=open(TR+'/../knobs','r+b',0); pids=os.environ['PIDS'].split()
def cpu(ps):
    return sum(time.clock_gettime(((~int(p))<<3)|2) for p in ps)
def sysmon():
    return sum(int(open('/proc/%s/task/%d/schedstat'%(p,sorted(int(x) for x in os.listdir('/proc/%s/task'%p) if int(x)>int(p))[0])).read().split()[0]) for p in pids)/1e9
time.sleep(w)
cl=[x for x in [os.path.basename(g)[:-3] for g in glob.glob(TR+'/*.ev')] if os.path.exists('/proc/'+x) and b'bench' in open('/proc/'+x+'/cmdline','rb').read()]
out=open(TR+'/windows','w')
def setk(v):
    k=[0]*64
    for a in v.split(','):
        if '=' in a: i,x=a.split('='); k[int(i)]=int(x)
    f.seek(0); f.write(struct.pack('64i',*k))
for r in range(n):
  for v in vs:
    spinners=[subprocess.Popen(['taskset','-c',str(c),'chrt','-i','0','sh','-c','while :; do :; done']) for c in os.sched_getaffinity(0)] if 'spin' in v else []
    setk(v); time.sleep(.25); m=sysmon(); t,a,b=time.monotonic(),cpu(pids),cpu(cl); time.sleep(d-.25); u=time.monotonic()
    print(v,t,u,(cpu(pids)-a)/(u-t),(cpu(cl)-b)/(u-t),(sysmon()-m)/(u-t),file=out,flush=True)
    for s in spinners: s.kill(); s.wait()
setk('')
