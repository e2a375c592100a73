/* Leases: one access node grants one resource unit to two users, and restarts at any time.
 *
 * A grant map either changes a user's grant or, if it is next in sequence, renews it. Maps are
 * lost per user, and one map can be held and delivered later, repeatedly. Each incarnation's clock
 * is ahead or behind by up to MAX_CLOCK_ERROR epochs, and it measures its lag. No epoch of the unit
 * may be held by both users. */

#ifndef GRANT_EPOCHS
#define GRANT_EPOCHS 3
#endif
#ifndef MAX_TIME
#define MAX_TIME 6
#endif

#define USERS 2
#define NOBODY USERS
#define MAX_CLOCK_ERROR 1
#define MAX_INCARNATION 1
#define EPOCHS (MAX_TIME + 2 * MAX_CLOCK_ERROR + GRANT_EPOCHS)

#define HORIZON_EPOCHS (GRANT_EPOCHS + MAX_CLOCK_ERROR)

/* A restart comes at least one epoch after the last map. */
#ifdef WEAKEN_NO_RESTART_SILENCE
#define SILENCE_EPOCHS 0
#elif defined(WEAKEN_SILENCE_IGNORES_CLOCK_ERROR)
#define SILENCE_EPOCHS (GRANT_EPOCHS - 1)
#else
#define SILENCE_EPOCHS (HORIZON_EPOCHS - 1)
#endif

/* An exact clock reads `time + MAX_CLOCK_ERROR`, so that no epoch is negative. */
#ifdef WEAKEN_SILENCE_IGNORES_LAG
#define LAG_EPOCHS 0
#else
#define LAG_EPOCHS (next.epoch < time + MAX_CLOCK_ERROR -> time + MAX_CLOCK_ERROR - next.epoch : 0)
#endif

#ifdef WEAKEN_NO_REUSE_WAIT
#define IS_REUSABLE true
#else
#define IS_REUSABLE (next.epoch >= announced_end)
#endif

#ifdef WEAKEN_RENEW_ANY_INCARNATION
#define IS_SAME_INCARNATION(map, user) true
#else
#define IS_SAME_INCARNATION(map, user) (terminal[user].incarnation == map.incarnation)
#endif

typedef GrantMap {
  byte incarnation;
  byte epoch;
  byte renewal_epochs;
  byte owner = NOBODY;
  bool changed[USERS];
  byte sequence
}

typedef Terminal {
  bool has_grant;
  byte incarnation;
  byte sequence
}

/* The access node. */
GrantMap next;
byte announced_end;
byte silence;

GrantMap held;
Terminal terminal[USERS];
byte time;
byte holder[EPOCHS] = NOBODY; /* A history variable. */
byte u, e;                    /* Scratch variables, 0 between steps. */

inline receive_map(map, user) {
  if
  :: map.changed[user] -> terminal[user].has_grant = (map.owner == user)
  :: else ->
    terminal[user].has_grant = (terminal[user].has_grant && IS_SAME_INCARNATION(map, user) &&
                                map.sequence == terminal[user].sequence + 1)
  fi;
  terminal[user].incarnation = (terminal[user].has_grant -> map.incarnation : 0);
  terminal[user].sequence = (terminal[user].has_grant -> map.sequence : 0);
  if
  :: terminal[user].has_grant ->
    for (e : map.epoch .. map.epoch + map.renewal_epochs - 1) {
      assert(holder[e] == NOBODY || holder[e] == user);
      holder[e] = user
    }
  :: else
  fi;
  e = 0
}

inline change_grant(user, new_owner) {
  next.changed[user] = true;
  next.owner = new_owner
}

inline hold_map() {
  held.incarnation = next.incarnation;
  held.epoch = next.epoch;
  held.renewal_epochs = next.renewal_epochs;
  held.sequence = next.sequence;
  held.owner = next.owner;
  for (u : 0 .. USERS - 1) { held.changed[u] = next.changed[u] }
}

inline announce_map() {
  next.sequence++;
  announced_end = (next.owner == NOBODY -> announced_end : next.epoch + next.renewal_epochs);
  if
  :: hold_map()
  :: skip
  fi;
  for (u : 0 .. USERS - 1) {
    if
    :: true -> receive_map(next, u)
    :: skip
    fi;
    next.changed[u] = false
  }
  u = 0
}

inline restart_node() {
  next.incarnation++;
  next.sequence = 0;
  next.owner = NOBODY;
  for (u : 0 .. USERS - 1) { next.changed[u] = false }
  u = 0;
  announced_end = 0;
  silence = SILENCE_EPOCHS
}

inline draw_clock_error() {
  select (e : 0 .. 2 * MAX_CLOCK_ERROR);
  next.epoch = time + e;
  next.renewal_epochs = GRANT_EPOCHS;
  e = 0
}

init {
  atomic { draw_clock_error() }
  end: do
  :: atomic { next.owner != NOBODY && !next.changed[next.owner] -> change_grant(next.owner, NOBODY) }
  :: atomic { next.owner == NOBODY && IS_REUSABLE && !next.changed[0] -> change_grant(0, 0) }
  :: atomic { next.owner == NOBODY && IS_REUSABLE && !next.changed[1] -> change_grant(1, 1) }
  :: atomic {
       next.incarnation < MAX_INCARNATION ->
       restart_node(); draw_clock_error(); silence = silence + LAG_EPOCHS
     }
  :: atomic { true -> receive_map(held, 0) }
  :: atomic { true -> receive_map(held, 1) }
  :: atomic {
       time < MAX_TIME ->
       if
       :: silence > 0 -> silence--
       :: else -> announce_map()
       fi;
       time++;
       next.epoch++
     }
  od
}
