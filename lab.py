import glob,sys,json
T=None;R=None;n=0
for f in glob.glob(sys.argv[1]+'/lab-*'):
    try: a,b=open(f).read().split('\n'); plan=json.loads(a); s=json.loads(b)
    except: continue
    if s[0]==0: continue
    r=[s[i*64]/max(1,s[i*64+31])*1e6 for i in range(len(plan))]
    T=s if T is None else [x+y for x,y in zip(T,s)]; R=r if R is None else [x+y for x,y in zip(R,r)]
print('mask k/s total answer gather queue run save runsize frame')
for i,m in enumerate(plan):
    print(m,round(R[i]),*[round(T[i*64+2*k+1]/max(1,T[i*64+2*k])/1000) for k in range(8)])
