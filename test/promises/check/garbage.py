"""Weighs the store's packs at the start of a part, and again at its end as the actors are deleted.

These are an operator's calls, and come after the last listing, so the record has only the weights.
"""
import glob
import json
import os
import time

from cluster import CATALOG_VOLUME, Cluster, wait_until

COLLECTION = 120  # Seconds. A crashed incarnation's packs go within 30, and a vacuum waits 15 for deletions to pause.
UNVACUUMED = 1 / 40  # A server may keep this share of garbage.
SLACK = 16 << 20
# An actor's packs also hold replaced pages, up to nine tenths of its live bytes. The rest of this factor is for its chain and its heap.
GROWTH = 3
# The packs of a save that was under way at a rebuild may stay for good. This is one large save, in three copies.
ORPHANS = 3 * 16 << 20


def weigh(cluster: Cluster, holes: bool = True) -> int:
    """Returns the length of all the servers' volumes of packs. Holes are garbage once deletions have paused, and are never part of what is needed."""
    size = 0
    for path in (path for store in cluster.stores for path in glob.glob(f"{store.dir}/volumes/*.dat")):
        if os.path.basename(path) != f"{CATALOG_VOLUME}.dat":
            stat = os.stat(path)
            size += stat.st_size if holes else min(stat.st_size, stat.st_blocks * 512)
    return size


def bound(needed: int, rebuilds: int) -> int:
    return int(needed / (1 - UNVACUUMED)) + SLACK + rebuilds * ORPHANS


def keep_only(cluster: Cluster, kind: str, field: str, kept: list[str]) -> bool:
    """Deletes all other actors or templates. Reports whether there were none."""
    listing = cluster.ask(cluster.nodes[0], f"/v1/{kind}" + "?limit=1000" * (kind == "actors"))
    others = [one[field] for one in json.loads(listing)[kind] if one[field] not in kept] if listing else []
    for name in others:
        cluster.ask(cluster.nodes[0], f"/v1/{kind}/{name}", "DELETE")
    return bool(listing) and not others


def collect(cluster: Cluster, templates: list[str], actors: list[str], needed: int, rebuilds: int) -> None:
    """Deletes all but some templates and actors, which need so many bytes, and waits for the store to shrink."""
    before = weigh(cluster)
    if not wait_until(lambda: keep_only(cluster, "actors", "id", actors) and keep_only(cluster, "templates", "name", templates), 60):
        raise RuntimeError("the actors and the snapshots could not be deleted")
    began, most = time.time(), bound(needed, rebuilds)
    course: list[tuple[int, int]] = []  # The length and the space at each look tell late deletions from late vacuums.

    def has_shrunk() -> bool:
        course.append((weigh(cluster), weigh(cluster, holes=False)))
        return course[-1][0] <= most

    wait_until(has_shrunk, COLLECTION, 1)
    size = weigh(cluster)
    cluster.recorder.write("garbage", began=began, ended=time.time(), actors=len(actors), before=before, size=size, most=most, course=course)
    print(f"  with {len(actors)} actors left, the store went from {before >> 20} to {size >> 20} MiB in {time.time() - began:.0f} s, "
          f"and may have {most >> 20}", flush=True)
