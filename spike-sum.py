import sys,glob,collections,statistics as st
R=collections.defaultdict(lambda:collections.defaultdict(lambda:[0]*6))
secs=int(sys.argv[2])
rows=[l.split() for f in glob.glob(sys.argv[1]+'.*') for l in open(f)]
rows=[r for r in rows if len(r)==8 and int(r[2])>300 and int(r[4])>0]
last=max(int(r[0]) for r in rows)-2
for r in rows:
    if last-2*secs+4<int(r[0])<=last:
        a=R[r[1]][r[0]]; n=int(r[2])/1.1
        for i,v in enumerate([n,n/int(r[3])*1e9,int(r[4]),int(r[5]),int(r[6]),int(r[7])]): a[i]+=v
for v,S in sorted(R.items()):
    m=lambda f:st.median(f(a) for a in S.values())
    print('%-24s n%d %6.0f/s %.1fus sw%.2f netwait%.1f wr%.2f'%(v,len(S),m(lambda a:a[1]),m(lambda a:a[2]/a[0]/1e3),m(lambda a:a[3]/a[0]),m(lambda a:a[4]/a[0]/1e3),m(lambda a:a[5]/a[0])))
