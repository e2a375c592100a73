"""The state of one user in every epoch."""

from collections import defaultdict

import numpy as np

from .tables import get_epoch, get_next_epoch
from .terms import compute_minimums_bps
from .uplink import Uplink, has_uplink_minimum


def select_users(table, users):
    return table[table.user.between(users.start, users.stop - 1)]


def group_by_user(table, users):
    """Returns, by user, a list of the rows of `table`, for the range `users`."""
    groups = defaultdict(list)
    for row in select_users(table, users).itertuples(index=False):
        groups[row.user].append(row)
    return groups


def get_first_epoch(grant):
    return max(grant.start_epoch, get_next_epoch(grant.received_ms))


def get_beam(row):
    return row.access_node, row.beam


def get_grant_key(row):
    return row.access_node, row.beam, row.first_unit, row.version


class Timeline:
    """Arrays with one element per epoch, from the rows of one user."""

    def __init__(
        self, user, network, coverage, admissions, links, grants, demand, tiles, interference
    ):
        self.user = user
        self.epoch_count = network.epoch_count
        self.admissions = sorted(admissions, key=lambda row: row.time_ms)
        self.demand = sorted(demand, key=lambda row: row.time_ms)
        self.coverage = coverage
        self.links = links
        self.tiles = tiles
        self.versions = [grant for grant in grants if grant.adopted]
        self.grants = [grant for grant in self.versions if grant.unit_count > 0]
        self.jammed = defaultdict(self.make_array)
        for row in interference:
            self.jammed[get_grant_key(row)][row.start_epoch:row.end_epoch] = True
        self.add_coverage(coverage, network.running_epochs)
        self.add_admissions()
        self.rate_bps = self.compute_rate_bps(self.grants)
        self.served = self.entitled & (self.rate_bps >= self.min_rate_bps)
        self.uplink = Uplink(self) if has_uplink_minimum(self.admissions) else None
        if self.uplink:
            for epoch in np.flatnonzero(self.served):
                self.served[epoch] = self.uplink.is_served(self.list_working_grants(epoch), epoch)
            self.uplink.limit_unit_rates()
        self.under_minimum = self.entitled & ~self.served

    def make_array(self, element_type=bool):
        return np.zeros(self.epoch_count, element_type)

    def add_coverage(self, coverage, running_epochs):
        # By (access node, beam); 0 while the access node is not usable.
        self.unit_rates_bps = defaultdict(lambda: self.make_array(np.int64))
        self.usable = defaultdict(self.make_array)
        self.usable_count = self.make_array(np.int32)
        for row in coverage:
            epochs = slice(get_next_epoch(row.start_ms), get_next_epoch(row.end_ms))
            is_running = running_epochs[row.access_node][epochs]
            self.unit_rates_bps[get_beam(row)][epochs] = row.unit_rate_bps * is_running
            self.usable[row.access_node][epochs] |= is_running
        for mask in self.usable.values():
            self.usable_count += mask

    def add_admissions(self):
        self.present = ~self.make_array()
        self.admitted = self.make_array()
        self.suspended = self.make_array()
        self.min_rate_bps, _ = compute_minimums_bps(self.admissions, self.epoch_count)
        release_sequence = -1
        for row in self.admissions:
            if row.event in ("queued", "request") and row.sequence > release_sequence:
                self.present[get_epoch(row.time_ms):] = True
            elif row.event == "admitted" and row.sequence > release_sequence:
                self.admitted[get_next_epoch(row.time_ms):] = True
            elif row.event == "released":
                release_sequence = row.sequence
                for states in self.present, self.admitted, self.suspended:
                    states[get_epoch(row.time_ms):] = False
            elif row.event == "suspended":
                self.suspended[get_epoch(row.time_ms):] = True
            elif row.event == "resumed":
                self.suspended[get_next_epoch(row.time_ms):] = False
        self.entitled = self.admitted & (self.usable_count > 0)

    def is_supported(self, grant, epochs):
        """Returns whether the true channel carries `grant` in `epochs`, an array index."""
        capacity_bps = self.unit_rates_bps[get_beam(grant)][epochs] * grant.unit_count
        if self.jammed:
            capacity_bps = capacity_bps * ~self.jammed[get_grant_key(grant)][epochs]
        return capacity_bps >= max(grant.rate_bps, 1)

    def compute_rate_bps(self, grants):
        """A protection copy repeats the bits of the other grants, so the two do not add."""
        primary_bps, protection_bps = self.make_array(np.int64), self.make_array(np.int64)
        for grant in grants:
            epochs = slice(get_first_epoch(grant), grant.end_epoch)
            rate_bps = protection_bps if grant.origin == "protection" else primary_bps
            rate_bps[epochs] += grant.rate_bps * self.is_supported(grant, epochs)
        return np.maximum(primary_bps, protection_bps)

    def list_working_grants(self, epoch):
        return [
            grant
            for grant in self.grants
            if grant.start_epoch <= epoch < grant.end_epoch
            and get_first_epoch(grant) <= epoch
            and self.is_supported(grant, epoch)
        ]

    def get_linked_epochs(self):
        linked = self.make_array()
        for link in self.links:
            linked[get_epoch(link.start_ms):get_next_epoch(link.end_ms)] = True
        return linked

    def get_demand_epochs(self):
        has_demand = self.make_array()
        for row in self.demand:
            rate_bps = row.demand_bps + getattr(row, "uplink_demand_bps", 0)
            has_demand[get_next_epoch(row.time_ms):] = rate_bps > 0
        return has_demand
