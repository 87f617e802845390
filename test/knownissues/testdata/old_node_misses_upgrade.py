"""A node of format 5 that was frozen during a whole upgrade does not serve when it comes back."""

from rigs.deployed import OLD_RELEASE
from rigs.missed_upgrade import frozen_node_stays_out
from rigs.script import main

main(lambda: frozen_node_stays_out(OLD_RELEASE))
