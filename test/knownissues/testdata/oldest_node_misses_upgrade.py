"""A node of format 3 that was frozen during a whole upgrade does not serve when it comes back, beside members that are as old."""

from rigs.missed_upgrade import frozen_node_stays_out
from rigs.script import RELEASES, main

main(lambda: frozen_node_stays_out(RELEASES + "/ecc179688d9680ed1f71df3a922957b9733eb5a6", found=None))
