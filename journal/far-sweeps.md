# Sweeping packs that are on other machines

2027-01-10. Status: in use.

A sweep could read only a folder. It now reads a store server's files on the same machine, the disk cache, and the servers of other machines.
A wake that reads 400 MiB through the servers takes 1.06 s against 1.47, and a quarter less processor time. Beside its packs it takes 0.54.

    sudo UP=--direct-reads=false unshare -n sh -c 'ip link set lo up; journal/file-sweeps/drive.py bin/torpor build/python.tar 4 400 100 53688 cold:memory cold:memory cold:memory'
