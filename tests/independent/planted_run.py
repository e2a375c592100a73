"""Builds the tables of a small run row by row."""

import io

import pandas as pd

from .check import Parameters, check_history
from .tables import History, parse_table

UNIT_RATE_BPS = 1000
MIN_RATE_BPS = 4000 * UNIT_RATE_BPS
MINIMUM_USER, BEST_EFFORT_USER, NEW_USER = range(3)
CELL = 3
END_EPOCH = 200


class PlantedRun:
    """20 s in which three satellites and a cell cover everyone. Two users are admitted at 0.2 s.

    They hold links to satellites 0 and 1, and adjacent units of satellite 0.
    """

    def __init__(self):
        self.admissions, self.links, self.grants, self.plans, self.faults = [], [], [], [], []
        self.coverage = [
            dict(
                user=user,
                access_node=node,
                beam=0,
                start_ms=0,
                end_ms=END_EPOCH * 100,
                unit_rate_bps=UNIT_RATE_BPS,
            )
            for user in range(3)
            for node in range(4)
        ]
        self.tiles = [
            dict(user=user, tile=user, region=0, start_ms=0, end_ms=END_EPOCH * 100)
            for user in range(3)
        ]
        self.demand = [dict(time_ms=0, user=BEST_EFFORT_USER, demand_bps=1000)]
        self.parameters = Parameters(END_EPOCH / 10)
        self.external = [dict(time_ms=0, user=NEW_USER, lat_deg=0, lon_deg=0)]
        self.floors = []
        self.add_floor(MINIMUM_USER, 2, 4000)
        self.add_plan(0, term=2)
        self.add_fault("gateway:a", 1000, 2000)
        for user, min_rate_bps in (MINIMUM_USER, MIN_RATE_BPS), (BEST_EFFORT_USER, 0):
            self.add_exchange(user, 0, 200, "admitted", min_rate_bps=min_rate_bps)
            self.add_link(user, 0)
            self.add_link(user, 1)
        self.minimum_grant = self.add_grant(MINIMUM_USER, 2, unit_count=4000)
        self.best_effort_grant = self.add_grant(BEST_EFFORT_USER, 2, first_unit=4000)

    def add_event(self, user, time_ms, event, **values):
        row = dict(time_ms=time_ms, user=user, sequence=1, event=event, min_rate_bps=0, reason="")
        row |= dict(priority=0, admission_epoch=0, max_links=0, change_refusal="")
        self.admissions.append(row | values)

    def add_exchange(self, user, request_ms, answer_ms, answer, **values):
        self.add_event(user, request_ms, "request", **values)
        self.add_event(user, answer_ms, answer, **values)

    def add_link(self, user, access_node, start_ms=200):
        row = dict(user=user, access_node=access_node, start_ms=start_ms)
        self.links.append(row | dict(end_ms=None, end_reason=""))

    def add_grant(self, user, start_epoch, unit_count=10, **values):
        row = dict(user=user, access_node=0, beam=0, first_unit=0, unit_count=unit_count)
        row |= dict(start_epoch=start_epoch, end_epoch=END_EPOCH, version=start_epoch, region=0)
        row |= dict(term=2, rate_bps=unit_count * UNIT_RATE_BPS, origin="plan", adopted=1)
        row |= dict(sent_ms=start_epoch * 100 - 40, received_ms=start_epoch * 100 - 35)
        self.grants.append(row | values)
        return self.grants[-1]

    def add_floor(self, user, epoch, unit_count, first_unit=0):
        row = dict(epoch=epoch, access_node=0, beam=0, user=user, unit_count=unit_count)
        self.floors.append(row | dict(rate_bps=unit_count * UNIT_RATE_BPS, first_unit=first_unit))

    def add_plan(self, time_ms, term, result="accepted", region=0):
        row = dict(time_ms=time_ms, access_node=0, region=region, term=term, result=result)
        self.plans.append(row)

    def add_fault(self, node, start_ms, end_ms=None, action="kill", peers="", sync_ms=0):
        region = 0 if node.startswith("controller") else None
        row = dict(start_ms=start_ms, end_ms=end_ms, action=action, node=node, region=region)
        self.faults.append(row | dict(peers=peers, sync_ms=sync_ms))

    def displace_minimum(self, epoch_count, **values):
        self.minimum_grant["end_epoch"] = 50
        self.add_grant(MINIMUM_USER, 50 + epoch_count, unit_count=4000, **values)

    def interrupt_minimum(self, epoch_count, **values):
        """As `displace_minimum`, but the channel ends the grant."""
        self.displace_minimum(epoch_count, **values)
        self.add_fade(50)

    def add_fade(self, epoch):
        row = dict(start_ms=epoch * 100, end_ms=epoch * 100 + 100, unit_rate_bps=UNIT_RATE_BPS - 1)
        self.coverage.append(self.coverage[0] | row)

    def move_user(self, user, time_ms):
        self.tiles.append(self.tiles[user] | dict(tile=(user + 1) % 3, start_ms=time_ms))
        self.tiles[user]["end_ms"] = time_ms

    def lower_rank(self, user, time_ms):
        rows = (row for row in self.admissions if (row["user"], row["event"]) == (user, "admitted"))
        values = dict(time_ms=time_ms, admission_epoch=time_ms // 100, reason="no_capacity")
        self.admissions.append(next(rows) | values)

    def isolate_node(self, access_node, start_ms, end_ms=None):
        peers = ";".join(f"controller:0.{rank}" for rank in range(5))
        self.add_fault(f"satellite:{access_node}", start_ms, end_ms, "cut", peers)

    def keep_one_satellite(self):
        self.coverage = [row for row in self.coverage if row["access_node"] == 0]

    def add_second_minimum(self, admission_ms, unit_count, end_epoch, start_epoch=50, **values):
        """Gives `NEW_USER` the first `unit_count` units. It is suspended until then."""
        self.best_effort_grant["first_unit"] = 9990
        values |= dict(min_rate_bps=unit_count * UNIT_RATE_BPS)
        self.add_exchange(NEW_USER, admission_ms - 100, admission_ms, "admitted", **values)
        self.add_link(NEW_USER, 0)
        self.add_event(NEW_USER, admission_ms, "suspended")
        self.add_grant(NEW_USER, start_epoch, unit_count, end_epoch=end_epoch)

    def add_third_minimum(self, unit_count, admission_epoch):
        """Gives `BEST_EFFORT_USER` a minimum, on the units that follow those of `MINIMUM_USER`."""
        rate_bps = unit_count * UNIT_RATE_BPS
        for row in self.admissions:
            if row["user"] == BEST_EFFORT_USER:
                row.update(min_rate_bps=rate_bps, admission_epoch=admission_epoch)
        self.best_effort_grant.update(first_unit=4000, unit_count=unit_count, rate_bps=rate_bps)

    def check_promises(self):
        nodes = [
            dict(access_node=node, kind="cell" if node == CELL else "satellite", name=node,
                 beam_count=1 if node == CELL else 16)
            for node in range(4)
        ]
        users = [dict(user=user) for user in range(3)]
        tables = users, nodes, self.admissions, self.links, self.grants, self.plans, self.faults
        batches = [(range(3), make_table(self.coverage))]
        interference = make_table(self.tiles)[:0]
        tables = map(make_table, (*tables, self.demand, self.tiles, self.floors))
        history = History(*tables, interference, make_table(self.external))
        return check_history(history, batches, self.parameters, job_count=2)

    def assert_counters(self, *counters, is_broken=True, exemption=None):
        """Unless `is_broken`, expects no violation, and `exemption` to have been counted."""
        result = self.check_promises()
        expected = set(counters) if is_broken else set()
        assert set(result.count_violations()) == expected, result.format_violations()
        assert is_broken or set(result.findings.excused) == {exemption} - {None}


def make_table(rows):
    return parse_table(io.StringIO(pd.DataFrame(rows).to_csv(index=False)))
