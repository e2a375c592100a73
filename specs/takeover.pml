/* Takeover of a customer host under a higher assignment number, for one user with a minimum.
 * See journal/takeover.md.
 *
 * The registry can replace an instance that still runs, and the next instance need not start.
 * Instances restart from their caches. Access nodes forget assignments on a restart. A claim or
 * notice can arrive at any time after its instance has started, repeatedly. Each access node has
 * room for one floor.
 *
 * 1. No two instances transmit in the units of one floor.
 * 2. No instance takes or ends a floor at a node that has heard a later one.
 * 3. An instance is stopped or fenced only after a later one has started.
 * 4. From every state, once the last instance runs and messages arrive, that instance has the only
 *    floor, or nobody after a release, and no earlier instance has a grant. This needs neither the
 *    registry nor a leader. */

#ifndef MACHINES
#define MACHINES 3
#endif
#define NODES 2
#define SETTLING_ROUNDS 3
#define HAS(set, number) (((set) >> (number)) & 1)
#define MAX(first, second) ((first) > (second) -> (first) : (second))

typedef AccessNode {
  byte highest_assignment;
  bool has_floor;
  byte transmitters;  /* The set of machines whose grant has not expired. */
  bool is_quarantined /* It sends no map until the earlier grants have expired. */
}

/* The registry. Each takeover uses the next machine. */
byte committed_assignment = 1, last_machine;

byte assignments[MACHINES]; /* 0 for a machine that has no instance. */
byte started_machines = 1, running_machines = 1;
bool is_released;

AccessNode nodes[NODES];

byte max_started_assignment = 1; /* A history variable. */
byte m, n, round, visible_node;  /* Scratch variables, 0 between steps. */

#define NODE nodes[n]

/* The floor stays, and so passes to the higher assignment. */
inline observe_assignment(assignment) {
#ifndef WEAKEN_NO_QUARANTINE
  NODE.is_quarantined = (NODE.is_quarantined || assignment > NODE.highest_assignment);
#endif
  NODE.highest_assignment = MAX(NODE.highest_assignment, assignment)
}

inline expire_grants() {
  NODE.transmitters = 0;
  NODE.is_quarantined = false
}

#ifdef WEAKEN_NO_FENCING
#define IS_ACCEPTED true
#else
#define IS_ACCEPTED (assignments[m] == NODE.highest_assignment)
#endif

inline handle_claim(needs_floor) {
  observe_assignment(assignments[m]);
  if
  :: IS_ACCEPTED ->
    assert(assignments[m] >= NODE.highest_assignment);
    NODE.has_floor = needs_floor
  :: else
  fi
}

/* A map names the assignment, and not only the user. */
#ifdef WEAKEN_GRANT_WITHOUT_ASSIGNMENT
#define IS_OWN_MAP (NODE.has_floor && !NODE.is_quarantined)
#else
#define IS_OWN_MAP \
  (NODE.has_floor && !NODE.is_quarantined && NODE.highest_assignment == assignments[m])
#endif

inline receive_map() {
  if
#if !defined(WEAKEN_SUPERSEDED_INSTANCE_RUNS) && !defined(WEAKEN_GRANT_WITHOUT_ASSIGNMENT)
  :: NODE.highest_assignment > assignments[m] -> running_machines = running_machines & ~(1 << m)
#endif
  :: else -> NODE.transmitters = NODE.transmitters | (IS_OWN_MAP -> 1 << m : 0)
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

/* The last instance needs only `visible_node`. It learns of any other floor from a map. */
inline settle_user() {
  m = last_machine;
  start_instance();
  for (round : 1 .. SETTLING_ROUNDS) {
    for (n : 0 .. NODES - 1) {
      m = last_machine;
#ifndef WEAKEN_NO_QUERIES
      if
      :: NODE.has_floor -> observe_assignment(assignments[m])
      :: else
      fi;
#endif
      if
      :: n == visible_node || IS_OWN_MAP -> handle_claim((n == visible_node && !is_released))
      :: else
      fi;
      expire_grants();
      for (m : 0 .. last_machine) {
        if
        :: HAS(running_machines, m) -> receive_map()
        :: else
        fi
      }
    }
  }
  m = last_machine;
  assert(running_machines == 1 << m);
  for (n : 0 .. NODES - 1) {
    assert(NODE.has_floor == (n == visible_node && !is_released));
    assert(NODE.transmitters == (NODE.has_floor -> 1 << m : 0))
  }
  n = 0
}

inline run_registry() {
  if
  :: last_machine < MACHINES - 1 ->
    committed_assignment++;
    last_machine++;
    assignments[last_machine] = committed_assignment;
#ifdef WEAKEN_NOTICE_BEFORE_START
    observe_assignment(committed_assignment)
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
       :: HAS(started_machines, m) -> handle_claim(true)
       :: HAS(started_machines, m) -> handle_claim(false)
       :: HAS(started_machines, m) -> observe_assignment(assignments[m])
       :: HAS(running_machines, m) -> receive_map()
       :: NODE.has_floor = true /* A plan offers it. */
       :: expire_grants()
       :: NODE.highest_assignment = 0; NODE.has_floor = false; NODE.is_quarantined = true /* A restart. */
       fi;
       skip;
       d_step { check_invariants() }
     }
  :: atomic { select (visible_node : 0 .. NODES - 1); d_step { settle_user() } }; break
  od
}
