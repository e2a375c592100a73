"""Checks of the epoch in which a user falls under its minimum."""

import numpy as np

from .exemptions import TOKEN_EPOCHS, list_clock_exemptions
from .tables import EPOCH_MS, RESTORE_EPOCHS, UNITS_PER_BEAM, find_runs
from .timeline import get_beam, get_first_epoch

# The users that displace a minimum hold their units within this time.
DISPLACEMENT_EPOCHS = 5
# A failure can be the cause of a displacement for this long.
FAILURE_EPOCHS = 10
UNDETECTED_EPOCHS = 4


def list_outages(timeline):
    """Yields the outages that follow a served epoch, with the working grants of that epoch."""
    for start, end in find_runs(timeline.under_minimum):
        if start > 0 and timeline.served[start - 1] and timeline.min_rate_bps[start - 1] > 0:
            yield start, end, timeline.list_working_grants(start - 1)


def would_carry_minimum(timeline, grants, epoch):
    renewed_grants = [grant._replace(end_epoch=epoch + 1) for grant in grants]
    return timeline.compute_rate_bps(renewed_grants)[epoch] >= timeline.min_rate_bps[epoch]


def is_missed_renewal(timeline, grant):
    """Returns whether `grant` ended without a newer version and without a removal of its link."""
    is_replaced = any(
        version.access_node == grant.access_node
        and version.version > grant.version
        and get_first_epoch(version) <= grant.end_epoch
        for version in timeline.versions
    )
    is_removed = any(
        link.access_node == grant.access_node
        and link.end_reason in ("removed", "link_limit")
        and grant.end_epoch - 1 < link.end_ms / EPOCH_MS <= grant.end_epoch
        for link in timeline.links
    )
    return not is_replaced and not is_removed


def has_failed_replacement(timeline, network, lost_grant):
    """Returns whether grants that would have completed the minimum have recently stopped working.

    Before the start of `lost_grant`, only a node failure counts, while it can be undetected.
    """
    epoch = lost_grant.end_epoch
    same_beam = [grant for grant in timeline.grants if get_beam(grant) == get_beam(lost_grant)]
    service_start, _ = find_runs(timeline.compute_rate_bps(same_beam)[:epoch] > 0)[-1]
    epochs = np.arange(max(epoch - FAILURE_EPOCHS, 0) + 1, epoch + 1)
    rate_bps = timeline.rate_bps[epoch]
    for grant in timeline.grants:
        if grant.start_epoch > epoch or grant.end_epoch <= epoch - FAILURE_EPOCHS:
            continue
        if grant.access_node == lost_grant.access_node and grant.version <= lost_grant.version:
            continue
        fails = timeline.is_supported(grant, epochs - 1) & ~timeline.is_supported(grant, epochs)
        fails &= epochs <= grant.end_epoch
        is_undetected = ~network.running_epochs[grant.access_node][epochs]
        is_undetected &= epochs >= epoch - UNDETECTED_EPOCHS
        rate_bps += grant.rate_bps * np.any(fails & (is_undetected | (epochs > service_start)))
    return rate_bps >= timeline.min_rate_bps[epoch]


class DisplacementChecker:
    """Each `find_` method yields (start epoch, end epoch, exemption or None)."""

    def __init__(self, network, loads, parameters):
        self.network = network
        self.loads = loads
        self.parameters = parameters

    def find_displacements(self, timeline):
        for start, _, grants in list_outages(timeline):
            if would_carry_minimum(timeline, grants, start):
                lost_grants = [
                    grant
                    for grant in grants
                    if grant.end_epoch == start and timeline.is_supported(grant, start)
                ]
                yield start, start + 1, self.find_exemption(timeline, lost_grants, start)

    def find_exemption(self, timeline, lost_grants, epoch):
        expired_grants = [grant for grant in lost_grants if is_missed_renewal(timeline, grant)]
        grants = expired_grants + timeline.list_working_grants(epoch)
        if expired_grants and would_carry_minimum(timeline, grants, epoch):
            times_ms = (epoch - FAILURE_EPOCHS) * EPOCH_MS, epoch * EPOCH_MS
            if self.parameters.has_radio_loss or any(
                self.network.list_faults(grant.access_node, *times_ms) for grant in expired_grants
            ):
                return "delayed_map"
            if not self.parameters.is_simulated:
                return "cpu_late_map"
        if timeline.suspended[epoch] and any(
            self.is_filled_by_higher_ranks(timeline.user, beam, epoch, offset)
            for beam in set(map(get_beam, lost_grants))
            for offset in range(DISPLACEMENT_EPOCHS + 1)
        ):
            return "preemption"
        if any(has_failed_replacement(timeline, self.network, grant) for grant in lost_grants):
            return "failed_replacement"
        can_expire = epoch >= TOKEN_EPOCHS
        if can_expire and list_clock_exemptions(timeline, self.network)["no_valid_token"][epoch]:
            return "no_valid_token"
        return None

    def is_filled_by_higher_ranks(self, user, beam, epoch, offset=0, is_included=True):
        """Tests `epoch + offset` after a loss in `epoch`. `is_included` masks the beam's users."""
        load, epochs = self.loads.get_load(beam), slice(epoch + offset, epoch + offset + 1)
        is_higher = self.loads.ranks.is_higher(load.users, user, epoch, offset) & is_included
        units = load.units[is_higher, epochs].sum() + self.loads.get_first_units(beam)[epochs].sum()
        return units + load.get_own_units(user, epoch - 1) > UNITS_PER_BEAM

    def is_filled_by_earlier_arrivals(self, user, beam, epoch):
        is_later = self.loads.ranks.is_later_arrival(self.loads.get_load(beam).users, user, epoch)
        return self.is_filled_by_higher_ranks(user, beam, epoch, is_included=~is_later)

    def find_overcommits(self, timeline):
        for start, end, grants in list_outages(timeline):
            is_fade = not would_carry_minimum(timeline, grants, start)
            if is_fade and end - start <= RESTORE_EPOCHS:
                continue
            # After a fade, later arrivals must still be the obstacle when the 2 s end.
            first = start + (RESTORE_EPOCHS - DISPLACEMENT_EPOCHS) * is_fade
            epochs = slice(first, first + DISPLACEMENT_EPOCHS + 1)
            if any(
                self.has_new_later_arrival(timeline.user, beam, start)
                and self.fits_but_for_later_arrivals(timeline, beam, epochs)
                and (is_fade or not self.is_filled_by_earlier_arrivals(timeline.user, beam, start))
                for beam in set(map(get_beam, grants))
                if timeline.unit_rates_bps[beam][start] > 0
            ):
                yield start, end, None

    def has_new_later_arrival(self, user, beam, epoch):
        """Returns whether a later arrival gets its first units in `beam` just after `epoch`."""
        load = self.loads.get_load(beam)
        is_new = load.units[:, epoch:epoch + DISPLACEMENT_EPOCHS + 1].any(axis=1)
        is_new &= load.units[:, epoch - 1] == 0
        is_new &= self.loads.ranks.is_later_arrival(load.users, user, epoch)
        return any(self.awaits_first_grant(other, epoch) for other in load.users[is_new])

    def fits_but_for_later_arrivals(self, timeline, beam, epochs):
        load, user = self.loads.get_load(beam), timeline.user
        is_later = self.loads.ranks.is_later_arrival(load.users, user, epochs.start)
        unit_rates_bps = timeline.unit_rates_bps[beam][epochs]
        spare_bps = (load.free_units[epochs] + load.get_own_units(user, epochs)) * unit_rates_bps
        missing_bps = timeline.min_rate_bps[epochs] - spare_bps
        later_bps = load.units[is_later, epochs].sum(axis=0) * unit_rates_bps
        return np.any((missing_bps > 0) & (missing_bps <= later_bps))

    def awaits_first_grant(self, user, epoch):
        """Returns whether no grant of `user` started between its arrival and `epoch`."""
        start_epochs = self.loads.grants.start_epoch.to_numpy()[self.loads.indexes_by_user[user]]
        arrival_epoch = self.loads.ranks.get_arrival_epochs(user, epoch)
        return not np.any((arrival_epoch <= start_epochs) & (start_epochs < epoch))
