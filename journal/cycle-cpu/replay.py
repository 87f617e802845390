"""Replays traces of a workspace's stays against rules for loading a lowered guest's pieces.

    replay.py TRACE...

trace.patch makes a node load nothing ahead, and write such a trace. In the replay, a stream
loads ten pieces in the time of a fault, and one for each piece that the guest finds present.
"""
import collections
import sys


def read_trace(path):
    """Returns, for each stay, its faults in order, the pieces that it used, and all of the guest's pieces."""
    stays = []
    faults = []
    for line in open(path):
        if line[0] == "W":
            faults = []
        elif line[0] == "F":
            faults.append(int(line.split()[1]))
        elif line[0] == "U":
            used = set(map(int, line[3:-2].split()))
        elif line[0] == "A":
            stays.append((list(dict.fromkeys(faults)), used | set(faults), set(map(int, line[3:-2].split()))))
    return stays


class Predict:
    """Loads only the pieces that are predicted before the guest runs."""

    predict_at = 0.4
    remembered = 8
    limit = 500

    def __init__(self, pieces):
        self.pieces = pieces
        self.history = {}
        self.heavy = 0
        self.odds = [0.15 * recent.bit_count() + 0.3 * (recent & 1) for recent in range(16)]

    def predicted(self):
        return {piece for piece, history in self.history.items() if self.odds[history & 15] >= self.predict_at}

    def wake(self):
        self.asked = self.predicted()
        if (self.heavy & 15).bit_count() >= 3:
            self.asked = set(self.pieces)
        self.faults = []

    def fault(self, piece, present):
        """May add to self.asked."""

    def is_heavy(self, unpredicted):
        return False

    def record(self, used, pieces):
        self.heavy = (self.heavy << 1 | self.is_heavy(used - self.predicted())) & 255
        seen = collections.Counter(self.history.get(piece, 0) & 15 for piece in pieces)
        again = collections.Counter(self.history.get(piece, 0) & 15 for piece in used)
        for recent, count in seen.items():
            self.odds[recent] += 0.25 * (again[recent] / count - self.odds[recent])
        after = {piece: (self.history.get(piece, 0) << 1 | (piece in used)) % (1 << self.remembered) for piece in pieces}
        self.history = {piece: history for piece, history in after.items() if history}
        self.pieces = pieces


class Nothing(Predict):
    """Loads nothing but the piece after each fault."""

    predict_at = 2


class Before(Predict):
    """After enough faults, loads all that any remembered stay used, or everything."""

    def is_heavy(self, unpredicted):
        return len(unpredicted) >= self.limit

    def fault(self, piece, present):
        self.faults.append(piece in self.history)
        if self.faults.count(piece in self.history) == (64 if self.heavy else self.limit):
            self.asked |= set(self.history) if piece in self.history else self.pieces


class Match(Predict):
    """Loads the smallest earlier stay that explains the last faults."""

    predict_at = 0.5
    remembered = 32
    pieces_per_fault = 32

    def wake(self):
        super().wake()
        self.stays = [{piece for piece, history in self.history.items() if history >> age & 1} for age in range(self.remembered)]

    def is_heavy(self, unpredicted):
        return min(len(unpredicted - stay) for stay in self.stays) >= self.limit

    def fault(self, piece, present):
        self.faults.append(piece)
        if len(self.faults) >= self.limit:
            self.asked |= self.pieces
        elif len(self.faults) % 8 == 0:
            rests = [stay - self.asked - present for stay in self.stays if len(stay.intersection(self.faults[-8:])) >= 4]
            best = min(rests, key=len, default=set())
            if len(best) <= self.pieces_per_fault * len(self.faults):
                self.asked |= best


class MatchWarily(Match):
    pieces_per_fault = 8


class MatchEightStays(Match):
    remembered = 8


def replay_stay(rule, touches):
    """Returns the faults, and the pieces that were loaded."""
    present = set()
    faults = 0

    def order():
        likelihood = lambda piece: (rule.odds[rule.history.get(piece, 0) & 15], rule.history.get(piece, 0).bit_count(), -piece)
        return sorted(rule.asked - present, key=likelihood)

    def stream(count):
        for _ in range(min(count, len(queue))):
            present.add(queue.pop())

    rule.wake()
    queue = order()
    stream(30)
    for piece in touches:
        if piece in present:
            stream(1)
            continue
        faults += 1
        present |= {piece, piece + 1} & rule.pieces
        asked = len(rule.asked)
        if piece not in rule.asked:
            rule.fault(piece, present)
        if len(rule.asked) > asked:
            queue = order()
        stream(10)
    return faults, len(present | rule.asked)


for path in sys.argv[1:]:
    stays = read_trace(path)
    for kind in Nothing, Predict, Before, Match, MatchWarily, MatchEightStays:
        rule = kind(stays[0][2])
        results = []
        for touches, used, pieces in stays[1:]:
            results.append(replay_stay(rule, touches))
            rule.record(used, pieces)
        faults, loaded = zip(*results[8:])  # the first stays teach the rule
        print(f"{path} {kind.__name__:16} faults: mean {sum(faults) // len(faults)}, worst {max(faults)}; pieces: {sum(loaded) // len(loaded)}")
