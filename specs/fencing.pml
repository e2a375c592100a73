/* Fencing: successive leaders of one region, and an access node that forgets terms on a restart.
 *
 * Deposed leaders keep running, and every message ever sent can be delivered at any later time,
 * repeatedly. The node may never accept a message, or announce a grant, under a term below one that
 * any of its incarnations accepted. */

#define MAX_TERM 3
#define MAX_INCARNATION 3

#ifdef WEAKEN_NO_TERM_CHECK
#define IS_STALE false
#else
#define IS_STALE (term < node_term)
#endif

#ifdef WEAKEN_NO_INCARNATION_CHECK
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED (confirmed_incarnation == incarnation)
#endif

byte quorum_term = 1;

/* The access node. */
byte incarnation = 1;
byte node_term;
byte session_term; /* Above `node_term` while the session is provisional. */
byte lease_term; /* 0 without a lease. */

byte highest_accepted_term; /* A history variable. */

inline accept_term(accepted_term) {
  assert(accepted_term >= highest_accepted_term);
  highest_accepted_term = accepted_term;
#ifndef WEAKEN_NO_RESTAMP
  lease_term = (lease_term > 0 -> accepted_term : 0);
#endif
  node_term = accepted_term;
  session_term = accepted_term
}

/* A candidate sends it before it has won, and it can arrive at any later time. */
inline receive_provisional_fence() {
  term > node_term && node_term > 0 ->
  session_term = term
}

active [MAX_TERM] proctype run_leader() {
  byte term = _pid + 1;
  byte seen_incarnation;
  byte round_incarnation; /* `seen_incarnation` when the confirmation round started. */
  bool round_confirmed;
  byte confirmed_incarnation; /* In the newest fence. Older fences name dead incarnations. */

  end_unelected: do
  :: d_step { receive_provisional_fence() }
  :: quorum_term >= term -> break
  od;
  end: do
  :: d_step { receive_provisional_fence() }
  :: d_step { seen_incarnation < incarnation -> seen_incarnation++ }
  :: d_step { round_incarnation = seen_incarnation; round_confirmed = false }
  :: d_step { quorum_term == term -> round_confirmed = true }
#ifdef WEAKEN_CONFIRM_BEFORE_INCARNATION
  :: d_step { round_confirmed -> confirmed_incarnation = seen_incarnation }
#else
  :: d_step { round_confirmed -> confirmed_incarnation = round_incarnation }
#endif
  :: d_step { /* The node receives a fence. */
       !IS_STALE && (node_term > 0 || IS_CONFIRMED) ->
       accept_term(term)
     }
  :: d_step { term == session_term -> accept_term(term); lease_term = term } /* A plan. */
  od
}

active proctype run_environment() {
  end: do
  :: d_step { quorum_term < MAX_TERM -> quorum_term++ }
  :: d_step {
       incarnation < MAX_INCARNATION ->
       incarnation++; node_term = 0; session_term = 0; lease_term = 0
     }
  :: d_step { lease_term > 0 -> assert(lease_term >= highest_accepted_term) } /* A grant. */
  od
}
