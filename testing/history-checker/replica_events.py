"""The takeovers, elections, fences, bypasses and rejoins that the nodes have logged. They limit each exemption of the checks to its cause."""

import collections
import re

LINE_PATTERN = re.compile(
    r'event="(?P<name>tail_appended|elected|fenced|bypassed|rejoined)".* count=(?P<count>\d+) '
    r'age_ms=(?P<age_ms>\d+).*epoch (?P<term>\d+)\.(?P<subterm>\d+).*groups="(?P<groups>[^"]*)"'
)
# The lines of one topic that a node collects before it writes them span at most this time.
WRITE_INTERVAL_S = 0.5
# The event is between the monotonic times start and end. epoch is None in a line that several groups share.
ReplicaEvent = collections.namedtuple("ReplicaEvent", "group node name epoch start end")


def parse_replica_events(line, node, start, end):
    """Returns the ReplicaEvents of a line that node has written between the monotonic times start and end."""
    if not (match := LINE_PATTERN.search(line)):
        return []
    epoch = [int(match["term"]), int(match["subterm"])] if match["count"] == "1" else None
    age_s, ranges = int(match["age_ms"]) / 1000, [part.split("-") for part in match["groups"].split(",")]
    end = min(end, end - age_s + (0 if epoch else WRITE_INTERVAL_S))
    return [
        ReplicaEvent(group, node, match["name"], epoch, start - age_s, end)
        for bounds in ranges
        for group in range(int(bounds[0]), int(bounds[-1]) + 1)
    ]


class ReplicaEvents:
    def __init__(self, rows):
        self.by_group = collections.defaultdict(list)
        for event in map(ReplicaEvent._make, rows):
            self.by_group[event.group].append(event)

    def list_events(self, group, names, start, end):
        """Returns the events of group with one of names that can have happened between start and end."""
        return [
            event for event in self.by_group[group] if event.name in names and event.start < end and start < event.end
        ]

    def has_takeover(self, group, nodes, start, end):
        """Returns whether a replica of group outside nodes has appended entries from a tail."""
        return any(event.node not in nodes for event in self.list_events(group, ["tail_appended"], start, end))
