"""Times the calls with which a heap is trimmed. Run it natively, and in an actor. The second round has nothing left to free."""
import mmap,time
m=mmap.mmap(-1,200<<20,flags=mmap.MAP_PRIVATE|mmap.MAP_ANONYMOUS)
for i in range(0,200<<20,4096): m[i]=1
for r in range(2):
    t=time.time()
    for i in range(0,200<<20,65536): m.madvise(mmap.MADV_DONTNEED,i,16384)
    print((time.time()-t)/3200*1e6,"us each")
