/* Takeover of a customer host under a higher assignment number, for one user with a minimum.
 *
 * This models a design that the code does not implement yet. See journal/registry-models.md.
 *
 * The registry can replace an instance that still runs, and the next instance need not start.
 * Instances restart from their caches. Access nodes and the leader forget assignments on a restart.
 * A claim or report can arrive at any time after its instance has started, repeatedly. Each access
 * node has room for one floor.
 *
 * 1. No two instances transmit in the units of one floor.
 * 2. No instance takes or ends the floor of a later one.
 * 3. An instance is stopped or fenced only after a later one has started.
 * 4. A floor on another access node ends only after its replacement has worked, or after a release.
 * 5. From every state, once the last instance runs and messages arrive, that instance has the only
 *    floor, or nobody after a release, and no earlier instance has a grant. This needs no
 *    registry. */

#ifndef MACHINES
#define MACHINES 2
#endif
#define NODES 2
#define SETTLING_ROUNDS 3
#define HAS(set, number) (((set) >> (number)) & 1)
#define MAX(first, second) ((first) > (second) -> (first) : (second))

typedef AccessNode {
  byte highest_assignment;
  byte floor_assignment; /* 0 without a floor. */
  byte transmitters;     /* The set of machines whose grant has not expired. */
  bool is_quarantined;   /* It grants nothing until the earlier grants have expired. */
  bool has_relay         /* Only for WEAKEN_RELAY_ONCE. */
}

/* The registry. Each takeover uses the next machine. */
byte committed_assignment = 1, last_machine;

byte assignments[MACHINES]; /* 0 for a machine that has no instance. */
byte started_machines = 1, running_machines = 1;
bool is_released;

/* The leader. All floors below `replacing_assignment` can end. */
byte leader_assignment, replacing_assignment;

AccessNode nodes[NODES];

byte max_started_assignment = 1, max_working_assignment; /* History variables. */
byte m, n, round, visible_node;                          /* Scratch variables, 0 between steps. */

#define NODE nodes[n]
#define HAS_GRANT(machine) \
  (HAS(nodes[0].transmitters, machine) || HAS(nodes[1].transmitters, machine))

inline set_floor(assignment) {
#ifndef WEAKEN_NO_QUARANTINE
  NODE.is_quarantined = (NODE.is_quarantined ||
                         (NODE.floor_assignment != 0 && NODE.floor_assignment != assignment));
#endif
  NODE.floor_assignment = assignment
}

inline expire_grants() {
  NODE.transmitters = 0;
  NODE.is_quarantined = false
}

#ifdef WEAKEN_NO_FENCING
#define IS_ACCEPTED true
#else
#define IS_ACCEPTED (assignments[m] >= NODE.highest_assignment)
#endif
/* A claim takes over the superseded floor on its own node, because a full beam has no other room. */
#ifdef WEAKEN_NO_FLOOR_INHERITANCE
#define HAS_ROOM (NODE.floor_assignment == 0)
#else
#define HAS_ROOM true
#endif

inline handle_claim() {
  if
  :: IS_ACCEPTED && HAS_ROOM ->
    assert(assignments[m] >= NODE.floor_assignment);
    NODE.highest_assignment = MAX(NODE.highest_assignment, assignments[m]);
    set_floor(assignments[m])
  :: else
  fi
}

/* A grant names the assignment, and not only the user. */
#ifdef WEAKEN_GRANT_WITHOUT_ASSIGNMENT
#define IS_OWN_GRANT (NODE.floor_assignment != 0)
#else
#define IS_OWN_GRANT (NODE.floor_assignment == assignments[m])
#endif

inline receive_map() {
  if
#ifndef WEAKEN_SUPERSEDED_INSTANCE_RUNS
  :: NODE.highest_assignment > assignments[m] -> running_machines = running_machines & ~(1 << m)
#endif
  :: else ->
    if
    :: IS_OWN_GRANT && !NODE.is_quarantined ->
      NODE.transmitters = NODE.transmitters | (1 << m);
      max_working_assignment = MAX(max_working_assignment, assignments[m])
    :: else
    fi
  fi
}

/* The leader learns an assignment only from its instance. */
#ifdef WEAKEN_END_FLOORS_AT_TAKEOVER
#define IS_REPLACEMENT_COMPLETE true
#elif defined(WEAKEN_RELEASE_KEEPS_SUPERSEDED_FLOOR)
#define IS_REPLACEMENT_COMPLETE HAS_GRANT(m)
#else
#define IS_REPLACEMENT_COMPLETE (HAS_GRANT(m) || is_released)
#endif

inline handle_report() {
  leader_assignment = MAX(leader_assignment, assignments[m]);
  replacing_assignment = (assignments[m] == leader_assignment && IS_REPLACEMENT_COMPLETE
                            -> leader_assignment : replacing_assignment)
}

inline handle_relay() {
  if
  :: NODE.has_relay
  :: else ->
#ifdef WEAKEN_RELAY_ONCE
    NODE.has_relay = (replacing_assignment == MACHINES);
#endif
    NODE.highest_assignment = MAX(NODE.highest_assignment, leader_assignment);
    if
    :: NODE.floor_assignment != 0 && NODE.floor_assignment < replacing_assignment ->
      assert(is_released || max_working_assignment > NODE.floor_assignment);
      set_floor(0)
    :: else
    fi
  fi
}

inline start_instance() {
  started_machines = started_machines | (1 << m);
  running_machines = running_machines | (1 << m);
  max_started_assignment = MAX(max_started_assignment, assignments[m])
}

inline check_invariants() {
  for (n : 0 .. NODES - 1) {
    assert((NODE.transmitters & (NODE.transmitters - 1)) == 0);
    assert(NODE.highest_assignment <= max_started_assignment)
  }
  m = 0;
  n = 0
}

/* The last instance needs only `visible_node`, and releases its own floor on the other one. */
inline settle_user() {
  m = last_machine;
  start_instance();
  for (round : 1 .. SETTLING_ROUNDS) {
    for (n : 0 .. NODES - 1) {
      m = last_machine;
      if
      :: n == visible_node && !is_released -> handle_claim()
      :: else ->
        NODE.floor_assignment = (NODE.floor_assignment == assignments[m] -> 0 : NODE.floor_assignment)
      fi;
      expire_grants();
      for (m : 0 .. last_machine) {
        if
        :: HAS(running_machines, m) -> receive_map()
        :: else
        fi
      }
      m = last_machine;
      handle_report();
      handle_relay()
    }
  }
  assert(running_machines == 1 << last_machine);
  for (n : 0 .. NODES - 1) {
    assert(NODE.floor_assignment == (n == visible_node && !is_released -> assignments[m] : 0));
    assert(NODE.transmitters == (NODE.floor_assignment == 0 -> 0 : 1 << m))
  }
  n = 0
}

inline run_registry() {
  if
  :: last_machine < MACHINES - 1 ->
    committed_assignment++;
    last_machine++;
    assignments[last_machine] = committed_assignment;
#ifdef WEAKEN_RELAY_BEFORE_START
    leader_assignment = committed_assignment
#endif
#ifdef WEAKEN_ASSIGNMENT_REPEATS
  :: committed_assignment = 0 /* An uncommitted assignment was sent, or `recover` did not raise it. */
#endif
  :: is_released = true
  fi
}

init {
  assignments[0] = 1;
  do
  :: atomic {
       select (m : 0 .. MACHINES - 1);
       select (n : 0 .. NODES - 1);
       if
       :: m == 0 && n == 0 -> run_registry()
       :: m <= last_machine -> start_instance()
       :: running_machines = running_machines & ~(1 << m)
       :: HAS(started_machines, m) -> handle_claim()
       :: HAS(started_machines, m) -> handle_report()
       :: HAS(running_machines, m) -> receive_map()
       :: true -> handle_relay()
       :: expire_grants()
       :: NODE.highest_assignment = 0; set_floor(0) /* A restart. */
       :: leader_assignment = 0; replacing_assignment = 0 /* A failover. */
       fi;
       skip;
       d_step { check_invariants() }
     }
  :: atomic { select (visible_node : 0 .. NODES - 1); d_step { settle_user() } }; break
  od
}
