# Sweeping an actor's files

2027-01-10. Status: in use.

A cold file cost 1 ms, so a guest that read its 20,000 files after a wake took 22 s, against 2 when they were cached.
The node now reads a region of the volume in bulk, once the misses there have cost a third of that. The same request takes 4 s.

    sudo unshare -n sh -c 'ip link set lo up; journal/file-sweeps/drive.py bin/torpor build/rootfs.tar 1 400 20000 53688 cold:in-order in-order cold:shuffled'
