/* Floors: the floor table of one beam, to which plan rows and claims are both requests.
 *
 * The leader can send any row and the terminal host any claim, release or revocation. One datagram
 * of the host can be held and delivered later, repeatedly; a lost one changes nothing. Runs are
 * unbounded. Every map must satisfy:
 *
 * - No double grant: a unit is not announced to a user while an earlier map gives it to another.
 * - No harm: a confirmed floor shrinks only by its terminal's newest datagram, after its host fell
 *   silent, or with a notice because the higher ranks leave no room for it.
 * - No revival: a released floor returns only by a newer claim or a changed plan row.
 * - Progress: an accepted claim of the highest rank is held within GRANT_EPOCHS maps that grant no
 *   other request.
 *
 * A preemption is due at once. Restarts and clock errors are in leases.pml. */

#ifndef USERS
#define USERS 2
#endif
/* Bit masks of the users that get plan rows, and of those that can have a datagram held. */
#ifndef PLANNED_USERS
#define PLANNED_USERS 0
#endif
#ifndef DELAYED_USERS
#define DELAYED_USERS 0
#endif
#ifndef UNITS
#define UNITS 3
#endif
#ifndef GRANT_EPOCHS
#define GRANT_EPOCHS 2
#endif

#define MAX_FLOOR_UNITS 2
#define NOBODY USERS

/* Only the order of counters matters, so they are renumbered around the held datagram's. */
#define EARLIER_COUNTER 0
#define HELD_COUNTER 1
#define LATER_COUNTER 2

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
/* Confirmed floors outrank offered ones, and then a lower user was admitted earlier. */
#define RANK(user) (table[user].is_confirmed * USERS + USERS - user)
#define ENTRY_UNITS(user) MAX(table[user].held_units, table[user].requested_units)
#define IS_TOP_RANK_WAITING (table[0].requested_units > 0 && table[0].is_confirmed)

#ifdef WEAKEN_NO_CLAIM_COUNTER
#define IS_CURRENT(counter) true
#else
#define IS_CURRENT(counter) (counter >= highest_counter)
#endif

#ifdef WEAKEN_RELEASE_KEEPS_COUNTER
#define RAISES_COUNTER(datagram) (datagram.units > 0)
#else
#define RAISES_COUNTER(datagram) true
#endif

#ifdef WEAKEN_PLAN_CHANGES_CONFIRMED_FLOOR
#define IS_REQUEST(user, units) (units != table[user].planned_units)
#elif defined(WEAKEN_REPEATED_ROW_IS_REQUEST)
#define IS_REQUEST(user, units) (!table[user].is_confirmed)
#else
#define IS_REQUEST(user, units) (units != table[user].planned_units && !table[user].is_confirmed)
#endif

#ifdef WEAKEN_NO_QUARANTINE
#define IS_AVAILABLE(index, user) (unit[index].owner == NOBODY)
#else
#define IS_AVAILABLE(index, user) (unit[index].owner == NOBODY && !IS_QUARANTINED(index, user))
#endif
#define IS_QUARANTINED(index, user) (unit[index].announced_epochs > 0 && unit[index].holder != user)

/* Any accepted request can cut lower ranks, because a preempting one can take the free units that
 * it was accepted for. */
#ifdef WEAKEN_PREEMPT_ANNOUNCED_UNITS
#define MAY_PREEMPT(user) true
#elif defined(WEAKEN_ONLY_PREEMPTING_CLAIMS_CUT)
#define MAY_PREEMPT(user) (table[user].preempts && is_reassignable)
#else
#define MAY_PREEMPT(user) is_reassignable
#endif

#ifdef WEAKEN_NO_CONTENTION
#define MAY_RENEW_LONG true
#else
#define MAY_RENEW_LONG (free_units >= 0)
#endif

#ifdef WEAKEN_OFFER_OUTRANKS_CLAIM
#define IS_AT_POSITION(user, position) (table[user].is_confirmed == (position >= USERS))
#else
#define IS_AT_POSITION(user, position) (table[user].is_confirmed == (position < USERS))
#endif

typedef Entry {
  byte held_units;
  byte requested_units;
  byte planned_units;
  bool is_confirmed;
  bool preempts
}

typedef Unit {
  byte owner = NOBODY;  /* In the next map. */
  byte holder = NOBODY; /* By earlier maps, for `announced_epochs` from the next map's epoch. */
  byte announced_epochs
}

/* A release is a claim of 0 units. */
typedef Datagram {
  byte sender;
  byte units;
  bool preempts
}

/* History variables. */
typedef Promise {
  byte owed_units;
  byte newest_counter; /* Of the user's applied datagrams. */
  bool is_released
}

/* The access node. */
Entry table[USERS];
Unit unit[UNITS];
byte highest_counter;

Datagram held;
Promise promise[USERS];
byte waited_map_count; /* A history variable, for the request of user 0. */

/* Scratch variables, 0 between steps. */
Datagram sent;
byte u, v, i, position, unit_count, first_cut_user, oldest_user;
byte kept_units[USERS];
short free_units;
bool has_notice[USERS], is_reassignable, is_contended, has_dropped_request, has_granted_request;

/* Runs `action` with each user in `u`, in descending order of rank. */
#define FOR_EACH_BY_RANK(action) \
  for (position : 0 .. 2 * USERS - 1) { \
    u = position % USERS; \
    if \
    :: IS_AT_POSITION(u, position) -> action \
    :: else \
    fi \
  }

inline clear_scratch() {
  for (u : 0 .. USERS - 1) { kept_units[u] = 0; has_notice[u] = false }
  u = 0; v = 0; i = 0; position = 0; unit_count = 0; first_cut_user = 0; free_units = 0;
  oldest_user = 0; is_reassignable = false; is_contended = false;
  has_dropped_request = false; has_granted_request = false;
  sent.sender = 0; sent.units = 0; sent.preempts = false
}

inline hold_floor(user, floor_units) {
  table[user].held_units = floor_units;
  table[user].requested_units = 0;
  table[user].preempts = false;
  table[user].is_confirmed = (table[user].is_confirmed && table[user].held_units > 0)
}

inline request_floor(user, floor_units, may_preempt) {
  free_units = UNITS;
  for (v : 0 .. USERS - 1) {
    free_units = free_units - (may_preempt && RANK(v) < RANK(user) -> 0 : ENTRY_UNITS(v))
  }
  if
  :: floor_units <= table[user].held_units -> hold_floor(user, floor_units)
  :: floor_units > ENTRY_UNITS(user) + MAX(free_units, 0) -> /* The result is `full`. */
    table[user].is_confirmed = (table[user].is_confirmed && ENTRY_UNITS(user) > 0)
  :: else ->
    waited_map_count = (user == 0 && floor_units > table[0].requested_units -> 0 : waited_map_count);
    table[user].requested_units = floor_units;
    table[user].preempts = may_preempt
  fi
}

inline keep_floor(includes_request) {
  unit_count = (includes_request -> ENTRY_UNITS(u) : table[u].held_units);
  if
  :: unit_count <= free_units -> kept_units[u] = unit_count; free_units = free_units - unit_count
  :: else -> kept_units[u] = 0; first_cut_user = (first_cut_user == NOBODY -> u : first_cut_user)
  fi
}

/* Keeps whole floors by rank while they fit. The first one that does not gets the remainder. */
inline compute_kept_units(includes_requests) {
  free_units = UNITS;
  first_cut_user = NOBODY;
  FOR_EACH_BY_RANK(keep_floor(includes_requests));
  if
  :: first_cut_user != NOBODY -> kept_units[first_cut_user] = free_units
  :: else
  fi
}

inline drop_cut_requests() {
  do
  :: compute_kept_units(true);
    has_dropped_request = false;
    for (u : 0 .. USERS - 1) {
      if
      :: table[u].requested_units > kept_units[u] ->
        hold_floor(u, table[u].held_units);
        has_dropped_request = true
      :: else
      fi
    }
    if
    :: has_dropped_request
    :: else -> break
    fi
  od;
  waited_map_count = (IS_TOP_RANK_WAITING -> waited_map_count : 0)
}

inline receive_row(user, row_units) {
  if
  :: IS_REQUEST(user, row_units) -> request_floor(user, row_units, false)
  :: else
  fi;
  promise[user].is_released = (promise[user].is_released && row_units == table[user].planned_units);
  table[user].planned_units = row_units
}

inline receive_datagram(datagram, counter) {
  if
  :: IS_CURRENT(counter) ->
    highest_counter = (RAISES_COUNTER(datagram) -> counter : highest_counter);
    u = datagram.sender;
    if
    :: counter >= promise[u].newest_counter ->
      promise[u].newest_counter = counter;
      promise[u].owed_units = MIN(promise[u].owed_units, datagram.units);
      promise[u].is_released = (datagram.units == 0)
    :: else
    fi;
    table[u].is_confirmed = true;
    request_floor(u, datagram.units, datagram.preempts);
    drop_cut_requests()
  :: else
  fi
}

/* Frees the units that `u` owns beyond its held floor, and counts the others in `unit_count`. */
inline free_excess_units() {
  unit_count = 0;
  for (i : 0 .. UNITS - 1) {
    if
    :: unit[i].owner == u && unit_count < table[u].held_units -> unit_count++
    :: unit[i].owner == u && unit_count == table[u].held_units -> unit[i].owner = NOBODY
    :: else
    fi
  }
}

inline take_units(is_eligible) {
  for (i : 0 .. UNITS - 1) {
    if
    :: unit[i].owner == NOBODY && unit_count < table[u].held_units && is_eligible ->
      unit[i].owner = u;
      unit_count++
    :: else
    fi
  }
}

/* A held floor is always placed, so only the table's rules keep it from quarantined units. */
inline place_floor() {
  free_excess_units();
  take_units(!IS_QUARANTINED(i, u));
  take_units(true)
}

inline grant_request(is_preempting_pass) {
  unit_count = 0;
  for (i : 0 .. UNITS - 1) { unit_count = unit_count + (unit[i].owner == u || IS_AVAILABLE(i, u)) }
  if
  :: table[u].requested_units > 0 && table[u].preempts == is_preempting_pass &&
     (table[u].requested_units <= unit_count || MAY_PREEMPT(u)) ->
    hold_floor(u, table[u].requested_units);
    has_granted_request = true;
    place_floor()
  :: else
  fi
}

inline cut_held_floors() {
  compute_kept_units(false);
  for (u : 0 .. USERS - 1) {
    has_notice[u] = (kept_units[u] < table[u].held_units);
    table[u].held_units = kept_units[u];
    free_excess_units()
  }
}

inline check_promise() {
  free_units = UNITS;
  for (v : 0 .. USERS - 1) {
    free_units = free_units - (RANK(v) > RANK(u) -> table[v].held_units : 0)
  }
  assert(unit_count == table[u].held_units);
  assert(unit_count >= promise[u].owed_units || has_notice[u] && free_units < promise[u].owed_units);
  assert(!promise[u].is_released || unit_count == 0);
  promise[u].owed_units = (table[u].is_confirmed -> unit_count : 0)
}

inline announce_units(renewal_epochs) {
  for (i : 0 .. UNITS - 1) {
    if
    :: unit[i].owner != NOBODY ->
      assert(!IS_QUARANTINED(i, unit[i].owner));
      unit[i].holder = unit[i].owner;
      unit[i].announced_epochs = MAX(unit[i].announced_epochs, renewal_epochs)
    :: else
    fi;
    unit[i].announced_epochs = MAX(unit[i].announced_epochs, 1) - 1;
    unit[i].holder = (unit[i].announced_epochs > 0 -> unit[i].holder : NOBODY)
  }
}

#define UNIT_KEY(index) (unit[index].owner * 64 + unit[index].holder * 8 + unit[index].announced_epochs)
#define SWAP(field) unit_count = unit[i].field; unit[i].field = unit[v].field; unit[v].field = unit_count

/* Units are interchangeable, so this merges equivalent states. */
inline sort_units() {
  for (i : 0 .. UNITS - 1) {
    for (v : 0 .. UNITS - 1) {
      if
      :: UNIT_KEY(i) < UNIT_KEY(v) -> SWAP(owner); SWAP(holder); SWAP(announced_epochs)
      :: else
      fi
    }
  }
}

inline announce_map() {
  is_reassignable = true;
  for (i : 0 .. UNITS - 1) { is_reassignable = (is_reassignable && unit[i].announced_epochs == 0) }
  drop_cut_requests();
  for (u : 0 .. USERS - 1) { free_excess_units() }
  u = oldest_user;
  grant_request(false);
  FOR_EACH_BY_RANK(grant_request(false));
  u = oldest_user;
  grant_request(true);
  FOR_EACH_BY_RANK(grant_request(true));
  cut_held_floors();
  for (u : 0 .. USERS - 1) { place_floor(); check_promise() }
  free_units = UNITS;
  for (u : 0 .. USERS - 1) {
    free_units = free_units - ENTRY_UNITS(u);
    table[u].is_confirmed = (table[u].is_confirmed && ENTRY_UNITS(u) > 0)
  }
  announce_units((MAY_RENEW_LONG && !is_contended -> GRANT_EPOCHS : 1));
  waited_map_count = (IS_TOP_RANK_WAITING && !has_granted_request -> waited_map_count + 1 : 0);
  assert(waited_map_count < GRANT_EPOCHS)
}

inline hold_datagram() {
  held.sender = sent.sender;
  held.units = sent.units;
  held.preempts = sent.preempts;
  highest_counter = EARLIER_COUNTER;
  for (u : 0 .. USERS - 1) { promise[u].newest_counter = EARLIER_COUNTER }
}

/* A terminal revokes a modulation that only its held floor has. Its request stays. */
inline revoke_held_floor(user) {
  table[user].held_units = 0;
  table[user].is_confirmed = (table[user].is_confirmed && table[user].requested_units > 0);
  promise[user].owed_units = 0
}

inline demote_floors() {
  for (u : 0 .. USERS - 1) { table[u].is_confirmed = false; promise[u].owed_units = 0 }
  waited_map_count = 0
}

init {
  end: do
  :: atomic {
       select (u : 0 .. USERS - 1);
       select (unit_count : 0 .. MAX_FLOOR_UNITS);
       sent.sender = u;
       sent.units = unit_count;
       if
       :: sent.units > 0 -> sent.preempts = true
       :: skip
       fi;
       if
       :: d_step { receive_datagram(sent, LATER_COUNTER); clear_scratch() }
       :: d_step { sent.units == 0 -> revoke_held_floor(u); clear_scratch() }
       :: d_step { DELAYED_USERS & (1 << u) -> hold_datagram(); clear_scratch() }
       :: d_step { PLANNED_USERS & (1 << u) -> receive_row(u, sent.units); clear_scratch() }
       fi
     }
  :: d_step {
       DELAYED_USERS & (1 << held.sender) -> receive_datagram(held, HELD_COUNTER); clear_scratch()
     }
  :: d_step { demote_floors(); clear_scratch() }
  :: atomic {
       /* A beam that is not overfull can also be contended. */
       if
       :: is_contended = true
       :: skip
       fi;
       /* An older request precedes higher ranks. Any request can be the oldest. */
       select (oldest_user : 0 .. USERS - 1);
       d_step { announce_map(); sort_units(); clear_scratch() }
     }
  od
}
