"""A leader and a terminal host that speak messages.proto to one real satellite."""

import itertools
import select
import time

from peer import Peer
from process_cluster import TIMEOUT_S

SATELLITE = "access-node-0"
GATEWAY = "gateway-0"
MODULUS = 2**64
BEAM, CQI = 5, 9
RELEASE, SHARE, MINIMUM = range(3)


def split_rows(values, width):
    return [tuple(values[start:start + width]) for start in range(0, len(values), width)]


def make_lease(user, floor_units, cap_units):
    return user, BEAM, CQI, floor_units, cap_units, 0, 0, 0


def make_claim(user, kind, floor_units=0, cap_units=0):
    return user, 0, kind, BEAM + 16 * CQI + 256 * floor_units, cap_units, 0, 0


def hash_lease(lease):
    value = 1
    for low, high in split_rows(lease, 2):
        value = (value + low + (high << 32)) % MODULUS
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % MODULUS
        value = (value ^ value >> 27) * 0x94D049BB133111EB % MODULUS
        value ^= value >> 31
    return value


def parse_grants(values):
    """Yields (user, set of (beam, unit)) for each row of `GrantMap.grants`."""
    values = iter(values)
    for user in values:
        _, floor, _, _, flags, _, range_count = itertools.islice(values, 7)
        assert not flags & 4, f"the grant of user {user} has more than one row"
        beam = floor % 16
        ranges = split_rows(list(itertools.islice(values, 2 * range_count)), 2)
        yield user, {(beam, first + offset) for first, count in ranges for offset in range(count)}


class ProtocolPeer(Peer):
    def __init__(self, cluster, name, schema, next_hop, **route):
        super().__init__(cluster, name)
        self.schema = schema
        self.next_hop = next_hop
        self.route = route

    def seal_message(self, source=None, **body):
        payload = self.schema.Message(**body).SerializeToString()
        return self.seal_datagram(self.next_hop, payload, source, **self.route)

    def send_message(self, **body):
        self.send_datagram(self.next_hop, self.seal_message(**body))

    def receive_message(self):
        message = self.schema.Message.FromString(self.receive_payload(self.next_hop))
        self.handle_message(message)
        return message

    def receive_messages(self, duration_s):
        deadline = time.monotonic() + duration_s
        while select.select([self.socket], [], [], max(deadline - time.monotonic(), 0))[0]:
            self.receive_message()

    def receive_body(self, kind, condition=lambda body: True):
        """Discards messages until one has a body of `kind` that satisfies `condition`."""
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            message = self.receive_message()
            if message.HasField(kind) and condition(getattr(message, kind)):
                return getattr(message, kind)
        raise TimeoutError(f"{self.name} received no matching {kind} in {TIMEOUT_S} s")

    def handle_message(self, message):
        pass


class Leader(ProtocolPeer):
    def __init__(self, cluster, name, schema, term):
        super().__init__(cluster, name, schema, GATEWAY, destination=SATELLITE, gateway=0)
        self.session = {"term": term, "session": 1}
        self.incarnation = 0
        self.sequence = 0
        self.leases = {}

    def send_fence(self):
        self.send_message(fence={**self.session, "confirmed_incarnation": self.incarnation})

    def receive_rejection(self):
        """Returns the name of the reason, and the rejection."""
        rejection = self.receive_body("rejection")
        return rejection.Reason.Name(rejection.reason), rejection

    def confirm_incarnation(self):
        self.send_fence()
        reason, rejection = self.receive_rejection()
        assert reason == "WRONG_INCARNATION"
        self.incarnation = rejection.incarnation

    def open_session(self):
        """Adopts the satellite's leases, which must fit one report."""
        self.send_fence()
        reply = self.receive_body("session_segment", lambda body: body.segment.sequence == 1)
        report = self.schema.LeaseReport.FromString(reply.segment.payload)
        assert report.leases_complete
        self.leases = {row[0]: row for row in split_rows(report.leases, 8)}
        self.incarnation = reply.incarnation
        self.sequence = 0

    def seal_plan(self, leases, removed_users=()):
        self.leases.update((lease[0], lease) for lease in leases)
        for user in removed_users:
            del self.leases[user]
        plan = self.schema.Plan(
            leases=itertools.chain(*leases),
            removed_users=removed_users,
            digest=sum(map(hash_lease, self.leases.values())) % MODULUS,
        )
        self.sequence += 1
        segment = dict(sequence=self.sequence, payload=plan.SerializeToString(), acknowledged=1)
        body = {**self.session, "incarnation": self.incarnation, "segment": segment}
        return self.seal_message(session_segment=body)

    def send_plan(self, leases, removed_users=()):
        self.send_datagram(GATEWAY, self.seal_plan(leases, removed_users))


class TerminalHost(ProtocolPeer):
    """Applies grant maps, and asserts after each that no unit has two users."""

    def __init__(self, cluster, name, schema):
        super().__init__(cluster, name, schema, SATELLITE)
        self.batch_ids = itertools.count(1)
        self.session = None
        self.sequence = 0
        self.units_by_user = {}
        self.announced_users = set()
        self.answers = []
        self.tokens = {}
        self.map_sent_us = 0

    def handle_message(self, message):
        self.answers += split_rows(message.downlink.answers, 10)
        self.tokens.update((row[0], row) for row in split_rows(message.downlink.tokens, 8))
        if message.HasField("map_segment"):
            self.handle_map_segment(message.map_segment)

    def handle_map_segment(self, body):
        session = {"incarnation": body.incarnation, "session": body.session}
        if session != self.session:
            self.session, self.sequence, self.units_by_user = session, 0, {}
        if body.segment.sequence == self.sequence + 1:
            self.sequence += 1
            self.apply_map(self.schema.GrantMap.FromString(body.segment.payload))
        self.send_message(map_segment={**session, "segment": {"acknowledged": self.sequence}})

    def apply_map(self, grant_map):
        self.map_sent_us = grant_map.sent_us
        for user in grant_map.removed_users:
            del self.units_by_user[user]
        self.units_by_user.update(parse_grants(grant_map.grants))
        self.announced_users.update(self.units_by_user)
        if grant_map.complete:
            grants = self.units_by_user.values()
            assert len(set().union(*grants)) == sum(map(len, grants)), f"epoch {grant_map.epoch}"

    def count_units(self, user):
        return len(self.units_by_user.get(user, ()))

    def wait_for_units(self, user, min_unit_count=1):
        self.receive_body("map_segment", lambda _: self.count_units(user) >= min_unit_count)

    def seal_claim(self, claim, token=()):
        """Takes the cluster time from the newest map."""
        self.receive_messages(0)
        request = {"sent_us": self.map_sent_us, "claims": claim, "tokens": token}
        return self.seal_message(claim_request=request)

    def send_claim(self, claim, token=()):
        self.send_datagram(SATELLITE, self.seal_claim(claim, token))

    def make_uplink(self, request, **fields):
        batch = self.schema.UplinkBatch(batch_id=next(self.batch_ids), requests=request)
        return {"batch": batch.SerializeToString(), **fields}
