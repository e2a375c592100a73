"""What the `faults` table implies for each epoch."""

from collections import defaultdict
from functools import cache
from itertools import pairwise

import numpy as np

from .tables import get_epoch, get_next_epoch, iterate_rows

ISOLATING_ACTIONS = ["kill", "pause", "cut", "hold"]
REPLICA_RECOVERY_EPOCHS = 20
# One such sync outlasts the deadline of any commit.
FAILED_SYNC_MS = 2000


def get_fault_epochs(fault):
    return slice(get_epoch(fault.start_ms), get_next_epoch(fault.end_ms))


def keeps_gateways(fault, gateway_count):
    """With `gateway_count`, `find_gateway_outages` judges the cuts from single gateways."""
    return isinstance(fault.peers, str) and (gateway_count or "gateway:" not in fault.peers)


def get_node_indexes(history):
    """Returns the index of each access node by its name in `faults`."""
    nodes = iterate_rows(history.access_nodes, "access_node", "kind", "name")
    return {f"{kind}:{name}": index for index, kind, name in nodes}


def list_peers(fault):
    """Returns the names of the peers of a partial cut, and None for any other fault."""
    return fault.peers.split(";") if isinstance(fault.peers, str) else None


def list_gateway_failures(faults, node_name):
    """Returns the faults between the node `node_name` and a gateway, named after the gateway."""
    failures = []
    for fault in faults:
        peers = list_peers(fault)
        if fault.node.startswith("gateway:") and (peers is None or node_name in peers):
            failures.append(fault)
        elif fault.node == node_name and peers:
            failures += [fault._replace(node=peer) for peer in peers if peer.startswith("gateway:")]
    return failures


def find_gateway_outages(failures, gateway_count):
    """Yields faults that cover the times at which `failures` hit all `gateway_count` gateways."""
    times_ms = sorted({time_ms for fault in failures for time_ms in (fault.start_ms, fault.end_ms)
                       if np.isfinite(time_ms)})
    for start_ms, end_ms in pairwise([*times_ms, np.nan]):
        active = {fault.node: fault for fault in failures
                  if fault.start_ms <= start_ms and not fault.end_ms <= start_ms}
        if len(active) == gateway_count:
            yield active.popitem()[1]._replace(start_ms=start_ms, end_ms=end_ms, action="cut")


def has_quorum(is_working, is_voting):
    """A quorum is a majority of voters, or all replicas. The first axis is that of the replicas."""
    return (is_voting.sum(axis=0) > len(is_voting) // 2) | is_working.all(axis=0)


class Network:
    """The state of access nodes and regions. Masks have one element per epoch."""

    def __init__(self, history, epoch_count, replica_count, gateway_count):
        self.epoch_count = epoch_count
        self.replica_count = replica_count
        self.accepted_plans = history.plans[history.plans.result == "accepted"]
        indexes = get_node_indexes(history)
        self.controller_cuts = defaultdict(list)  # By access node.
        self.running_epochs = defaultdict(self.make_mask)  # It runs and reaches a gateway.
        self.node_faults = defaultdict(list)  # Those that make the access node unusable.
        self.gateway_epochs = defaultdict(self.make_mask)  # By name: the replica reaches a gateway.
        if gateway_count:
            self.add_gateway_outages(history.faults, indexes, gateway_count)
        self.replica_epochs = defaultdict(self.make_mask)  # By name: the replica works.
        self.sync_epochs = defaultdict(self.make_mask)  # By name: its disk is not too slow.
        self.alive_epochs = defaultdict(self.make_mask)  # By name: the replica is not killed.
        self.host_epochs = defaultdict(self.make_mask)  # By name: the terminal host runs.
        for fault in history.faults.itertuples():
            node = indexes.get(fault.node)
            if fault.node.startswith("controller:"):
                if fault.action in ISOLATING_ACTIONS + ["full_disk"]:
                    self.replica_epochs[fault.node][get_fault_epochs(fault)] = False
                if fault.sync_ms >= FAILED_SYNC_MS:
                    # A sync that starts just before the fault ends is still slow.
                    epochs = get_fault_epochs(fault._replace(end_ms=fault.end_ms + fault.sync_ms))
                    self.sync_epochs[fault.node][epochs] = False
                if fault.action == "kill":
                    self.alive_epochs[fault.node][get_fault_epochs(fault)] = False
            elif fault.node.startswith("terminal_host:") and fault.action in ISOLATING_ACTIONS:
                self.host_epochs[fault.node][get_fault_epochs(fault)] = False
            elif node is not None and keeps_gateways(fault, gateway_count):
                self.controller_cuts[node].append(fault)
            elif node is not None and fault.action in ISOLATING_ACTIONS:
                self.add_node_fault(node, fault)
        self.get_voting_epochs = cache(self.compute_voting_epochs)
        self.get_quorum_epochs = cache(self.compute_quorum_epochs)
        self.get_term_epochs = cache(self.compute_term_epochs)

    def add_node_fault(self, node, fault):
        self.node_faults[node].append(fault)
        self.running_epochs[node][get_fault_epochs(fault)] = False

    def add_gateway_outages(self, faults, indexes, gateway_count):
        """`indexes` maps the name of each access node to its index."""
        faults = [
            fault for fault in faults[faults.action.isin(ISOLATING_ACTIONS)].itertuples()
            if fault.node.startswith("gateway:") or "gateway:" in str(fault.peers)
        ]
        for name, node in indexes.items():
            for outage in find_gateway_outages(list_gateway_failures(faults, name), gateway_count):
                self.add_node_fault(node, outage)
        peers = {peer for fault in faults for peer in list_peers(fault) or []}
        for name in filter(lambda peer: peer.startswith("controller:"), peers):
            for outage in find_gateway_outages(list_gateway_failures(faults, name), gateway_count):
                self.gateway_epochs[name][get_fault_epochs(outage)] = False

    def make_mask(self):
        return np.ones(self.epoch_count, bool)

    def list_replica_names(self, region):
        return [f"controller:{region}.{rank}" for rank in range(self.replica_count)]

    def list_working_epochs(self, region, needs_syncs):
        """Returns a mask per replica. With `needs_syncs`, a slow disk is a failure."""
        return np.array([self.replica_epochs[name] & (self.sync_epochs[name] | (not needs_syncs))
                         for name in self.list_replica_names(region)])

    def compute_voting_epochs(self, region, needs_syncs=False):
        """Returns a mask per replica. A restarted one votes after 2 s in contact with a quorum."""
        names = self.list_replica_names(region)
        is_working = self.list_working_epochs(region, needs_syncs)
        is_alive = np.array([self.alive_epochs[name] for name in names])
        is_voting = is_working.copy()
        remaining_epochs = np.zeros(len(names), int)
        for epoch in range(self.epoch_count if not is_alive.all() else 0):
            remaining_epochs[~is_alive[:, epoch]] = REPLICA_RECOVERY_EPOCHS
            is_voting[:, epoch] &= remaining_epochs == 0
            if has_quorum(is_working[:, epoch], is_voting[:, epoch]):
                remaining_epochs = (remaining_epochs - is_working[:, epoch]).clip(0)
        return is_voting

    def compute_reachable_epochs(self, region, node):
        """Returns a mask per replica, of the epochs in which it is not cut from `node`."""
        names = self.list_replica_names(region)
        is_reachable = np.array([self.make_mask() for _ in names])
        for cut in self.controller_cuts.get(node, []):
            is_reachable[np.isin(names, list_peers(cut)), get_fault_epochs(cut)] = False
        return is_reachable

    def compute_quorum_epochs(self, region, node=None):
        """Returns when `region` has a quorum, without replicas that are cut from `node`."""
        names = self.list_replica_names(region)
        is_working = np.array([self.replica_epochs[name] for name in names])
        is_working &= self.compute_reachable_epochs(region, node)
        has_gateway = np.any(is_working & [self.gateway_epochs[name] for name in names], axis=0)
        return has_gateway & has_quorum(is_working, is_working & self.get_voting_epochs(region))

    def get_path_epochs(self, region, node):
        """Returns when `node` runs and has a path to the quorum of `region`."""
        return self.running_epochs[node] & self.get_quorum_epochs(region, node)

    def get_commit_epochs(self, region, node):
        """As `get_path_epochs`, but the disks of the quorum must sync in time."""
        has_syncs = has_quorum(self.list_working_epochs(region, needs_syncs=True),
                               self.get_voting_epochs(region, needs_syncs=True))
        return self.get_path_epochs(region, node) & has_syncs

    def get_leader_epochs(self, region, node):
        """As `get_path_epochs`. After a replica's failure, an election needs fast disks."""
        is_intact = self.list_working_epochs(region, needs_syncs=False).all(axis=0)
        keeps_leader = np.logical_and.accumulate(is_intact)
        has_leader = keeps_leader | self.get_commit_epochs(region, node)
        return self.get_path_epochs(region, node) & has_leader

    def compute_term_epochs(self, region, node):
        """Returns when the current incarnation of `node` has accepted a term of `region`."""
        plans = self.accepted_plans
        times_ms = plans.time_ms[(plans.access_node == node) & (plans.region == region)]
        kills_ms = [fault.start_ms for fault in self.node_faults[node] if fault.action == "kill"]
        has_term = self.make_mask()
        for start_ms in [-np.inf, *kills_ms]:
            first_plan_ms = times_ms[times_ms > start_ms].min()
            has_term[get_epoch(max(start_ms, 0)):get_next_epoch(first_plan_ms)] = False
        return has_term

    def list_faults(self, node, start_ms, end_ms):
        """Returns the faults that make `node` unusable in part of [`start_ms`, `end_ms`)."""
        return [
            fault
            for fault in self.node_faults[node]
            if fault.start_ms < end_ms and not fault.end_ms <= start_ms
        ]
