"""Checks of the epoch in which a user falls under its minimum."""

from functools import partial

import numpy as np

from .exemptions import TOKEN_EPOCHS, list_clock_exemptions
from .tables import EPOCH_MS, RESTORE_EPOCHS, UNITS_PER_BEAM, find_runs, get_next_epoch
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
    if timeline.compute_rate_bps(renewed_grants)[epoch] < timeline.min_rate_bps[epoch]:
        return False
    return not timeline.uplink or timeline.uplink.is_served(
        [grant for grant in grants if timeline.is_supported(grant, epoch)], epoch)


def count_serving_copy_units(timeline, beam, epoch):
    """Returns the units of a protection copy on `beam` that alone carries the minimum."""
    grants = timeline.list_working_grants(epoch)
    copies = [grant for grant in grants if grant.origin == "protection"]
    min_rate_bps = timeline.min_rate_bps[epoch]
    if sum(grant.rate_bps for grant in grants if grant not in copies) >= min_rate_bps:
        return 0
    copies = [grant for grant in copies if get_beam(grant) == beam]
    if sum(grant.rate_bps for grant in copies) < max(min_rate_bps, 1):
        return 0
    return -(-min_rate_bps * copies[0].unit_count // copies[0].rate_bps)


def list_material_beams(timeline, grants, epoch):
    """Returns the beams of `grants`, without those whose loss in `epoch` changed nothing."""
    beams = set(map(get_beam, grants))
    current_grants = timeline.list_working_grants(epoch)

    def carries_minimum(beam, inside, outside):
        selected = [grant for grant in inside if get_beam(grant) == beam]
        selected += [grant for grant in outside if get_beam(grant) != beam]
        return would_carry_minimum(timeline, selected, epoch)

    evicted_nodes = {
        link.access_node
        for link in timeline.links
        if link.end_reason == "link_limit" and epoch - 1 < link.end_ms / EPOCH_MS <= epoch
    }
    decisive_beams = {
        beam
        for beam in beams
        if beam[0] not in evicted_nodes and not carries_minimum(beam, current_grants, grants)
    }
    if not decisive_beams:
        return beams
    return decisive_beams | {
        beam for beam in beams if carries_minimum(beam, grants, current_grants)
    }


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


def has_channel(timeline, grant, epoch):
    """Returns whether `grant` would work in `epoch` if its access node ran."""
    return any(
        get_beam(row) == get_beam(grant)
        and row.start_ms <= epoch * EPOCH_MS < row.end_ms
        and row.unit_rate_bps * grant.unit_count >= grant.rate_bps
        for row in timeline.coverage
    )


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
        is_running = network.running_epochs[grant.access_node]
        is_undetected = ~is_running[epochs] & (epochs >= epoch - UNDETECTED_EPOCHS)
        if has_channel(timeline, grant, epoch):
            fails |= is_undetected & is_running[epochs - 1]
        fails &= epochs <= grant.end_epoch
        rate_bps += grant.rate_bps * np.any(fails & (is_undetected | (epochs > service_start)))
    return rate_bps >= timeline.min_rate_bps[epoch]


class DisplacementChecker:
    """Each `find_` method yields (start epoch, end epoch, exemption or None)."""

    def __init__(self, network, loads, floors, parameters):
        self.network = network
        self.loads = loads
        self.floors = floors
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
        beams = set(map(get_beam, lost_grants)) if timeline.suspended[epoch] else set()
        if any(
            self.is_filled_by_higher_ranks(timeline, beam, epoch, offset)
            for beam in beams
            for offset in range(min(DISPLACEMENT_EPOCHS + 1, timeline.epoch_count - epoch))
        ):
            return "preemption"
        if any(self.is_filled_by_announced_floors(timeline, beam, epoch) for beam in beams):
            return "unobserved_preemption"
        if any(has_failed_replacement(timeline, self.network, grant) for grant in lost_grants):
            return "failed_replacement"
        can_expire = epoch >= TOKEN_EPOCHS
        if can_expire and list_clock_exemptions(timeline, self.network)["no_valid_token"][epoch]:
            return "no_valid_token"
        return None

    def count_remaining_units(
        self, timeline, beam, epoch, offset, excluded_users, hidden_units=None
    ):
        """Returns what the user and higher ranks leave `offset` epochs after a loss in `epoch`."""
        load, user = self.loads.get_load(beam), timeline.user
        users, units = load.users, load.units[:, epoch + offset]
        if hidden_units is not None:
            users, units = np.append(users, hidden_units.index), np.append(units, hidden_units)
        is_higher = self.loads.ranks.is_higher(users, user, epoch, offset)
        held_units = units[is_higher & ~np.isin(users, [user, *excluded_users])].sum()
        held_units += self.loads.get_first_units(beam)[epoch + offset]
        held_units += count_serving_copy_units(timeline, beam, epoch - 1)
        return UNITS_PER_BEAM - held_units - load.get_own_units(user, epoch - 1)

    def is_filled_by_higher_ranks(self, timeline, beam, epoch, offset):
        count_units = partial(self.count_remaining_units, timeline, beam, epoch, offset, ())
        return (
            count_units() < 0
            or count_units(self.floors.count_discarded_units(beam, epoch + offset)) < 0
        )

    def is_filled_by_announced_floors(self, timeline, beam, epoch, excluded_users=()):
        units, first_unit_count = self.floors.get_unobserved_floors(beam, epoch)
        units = units.combine(self.floors.count_discarded_units(beam, epoch), max, 0)
        unit_count = self.count_remaining_units(timeline, beam, epoch, 0, excluded_users, units)
        return unit_count < first_unit_count

    def find_overcommits(self, timeline):
        for start, end, grants in list_outages(timeline):
            is_fade = not would_carry_minimum(timeline, grants, start)
            if is_fade and end - start <= RESTORE_EPOCHS:
                continue
            is_caused = self.is_prolonged_by_arrivals if is_fade else self.is_started_by_arrivals
            if any(
                is_caused(timeline, beam, start)
                for beam in list_material_beams(timeline, grants, start)
                if timeline.unit_rates_bps[beam][start] > 0
                and not self.is_lost_in_failure(timeline, grants, beam, start)
            ):
                yield start, end, None

    def is_lost_in_failure(self, timeline, grants, beam, epoch):
        """Returns whether `grants` on `beam` expired just after a kill of their node."""
        return all(
            grant.end_epoch == epoch
            and is_missed_renewal(timeline, grant)
            and any(fault.action == "kill" for fault in self.network.list_faults(
                beam[0], (epoch - UNDETECTED_EPOCHS) * EPOCH_MS, epoch * EPOCH_MS))
            for grant in grants
            if get_beam(grant) == beam
        )

    def find_new_arrivals(self, user, beam, epoch):
        """Masks the later arrivals that get their first units in `beam` just after `epoch`."""
        load = self.loads.get_load(beam)
        epochs = slice(epoch, epoch + DISPLACEMENT_EPOCHS + 1)
        # A first unit may preempt any minimum.
        is_new = (load.units[:, epochs] > load.is_waiting[:, epochs]).any(axis=1)
        is_new &= load.units[:, epoch - 1] == 0
        is_new &= self.loads.ranks.is_later_arrival(load.users, user, epoch)
        is_new[is_new] = [self.awaits_first_grant(other, epoch) for other in load.users[is_new]]
        return is_new

    def is_started_by_arrivals(self, timeline, beam, epoch):
        """Returns whether the lost units would fit in `beam`, but for those of new arrivals."""
        load, user = self.loads.get_load(beam), timeline.user
        is_new = self.find_new_arrivals(user, beam, epoch)
        epochs = slice(epoch, epoch + DISPLACEMENT_EPOCHS + 1)
        lost_units = load.get_own_units(user, epoch - 1) - load.get_own_units(user, epochs)
        # A better modulation can serve the user again on fewer units of the beam.
        lost_units *= ~(timeline.served[epochs] & (load.get_own_units(user, epochs) > 0))
        missing_units = lost_units - load.free_units[epochs]
        would_fit = (lost_units > 0) & (missing_units <= load.units[is_new, epochs].sum(axis=0))
        is_taken = would_fit[0] and np.any(would_fit & (missing_units > 0))
        users = load.users[is_new]
        return is_taken and not self.is_filled_by_announced_floors(timeline, beam, epoch, users)

    def is_prolonged_by_arrivals(self, timeline, beam, epoch):
        """After a fade in `epoch`, later arrivals must still be the obstacle when the 2 s end."""
        load, user = self.loads.get_load(beam), timeline.user
        epochs = slice(epoch + RESTORE_EPOCHS - DISPLACEMENT_EPOCHS, epoch + RESTORE_EPOCHS + 1)
        is_later = self.loads.ranks.is_later_arrival(load.users, user, epochs.start)
        unit_rates_bps = timeline.unit_rates_bps[beam][epochs]
        spare_bps = (load.free_units[epochs] + load.get_own_units(user, epochs)) * unit_rates_bps
        missing_bps = timeline.min_rate_bps[epochs] - spare_bps
        later_bps = load.units[is_later, epochs].sum(axis=0) * unit_rates_bps
        would_fit = np.any((missing_bps > 0) & (missing_bps <= later_bps))
        return would_fit and self.find_new_arrivals(user, beam, epoch).any()

    def awaits_first_grant(self, user, epoch):
        """Returns whether no grant of `user` started between its arrival and `epoch`.

        One that ended with the epoch of the acknowledgement has served no admitted epoch.
        """
        grants = self.loads.select_grants([user])
        admission_ms = self.loads.admissions.time_ms[user]
        start_epochs = grants.start_epoch[grants.end_epoch > get_next_epoch(admission_ms)]
        arrival_epoch = self.loads.ranks.get_arrival_epochs(user, epoch)
        return not np.any((arrival_epoch <= start_epochs) & (start_epochs < epoch))
