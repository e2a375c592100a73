/* Read leases: one terminal host, and two successive leaders of the registry.
 *
 * The deposed leader keeps running. A poll or its page can be lost, or delayed for any time. A page
 * can be incomplete, so that its cursor passes a row that has changed again. Clocks have the same
 * rate, and each timer holds the ticks that remain. The host can restart with an empty cache, and
 * then uses no poll of its first CONFIRMATION_AGE for a lease.
 * The current leader also pushes the rows after any revision, and the host's reply acknowledges.
 *
 * While the host has a lease, it has every revision that a leader has confirmed to a client. */

#ifndef LEASE_DURATION
#define LEASE_DURATION 2
#endif
#ifndef CONFIRMATION_AGE
#define CONFIRMATION_AGE 1
#endif
#define MAX_REVISION 2

#ifdef WEAKEN_OVERLAP_IGNORES_CONFIRMATION_AGE
#define LEASE_OVERLAP LEASE_DURATION
#else
#define LEASE_OVERLAP (LEASE_DURATION + CONFIRMATION_AGE)
#endif

#ifdef WEAKEN_NO_WAIT_AFTER_RESTART
#define RESTART_WAIT 0
#else
#define RESTART_WAIT (CONFIRMATION_AGE + 1)
#endif

mtype = { idle, sent, received, answered };

typedef Poll {
  mtype state = idle;
  byte term;
  byte host_timer, leader_timer; /* They run from its transmission, and from its arrival. */
  bool is_confirmed;             /* A quorum has recently confirmed the leader. */
  byte page_revision;
  bool is_complete
}

/* The current leader. */
byte term, revision, acknowledged_revision, visible_revision;
byte election_timer, granted_lease_timer;
byte change_timers[MAX_REVISION + 1]; /* They run from the commit of each revision. */

/* The deposed leader. Its last confirmed round began before the election. */
byte deposed_revision, confirmation_timer;

/* The terminal host. It has all changes up to `cached_revision`. */
byte cursor_term, cursor_revision, cached_revision;
byte lease_timer, restart_timer;

Poll poll;

/* The rows after `push_start` up to `push_end`, which is 0 without a push. It can arrive often. */
byte push_term, push_start, push_end;

#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)
#define POLLED_REVISION (poll.term == term -> revision : deposed_revision)

#ifdef WEAKEN_NO_WAIT_AFTER_ELECTION
#define MAY_HAVE_LEASE (granted_lease_timer > 0)
#elif defined(WEAKEN_NO_WAIT_FOR_LEASE)
#define MAY_HAVE_LEASE (election_timer > 0)
#else
#define MAY_HAVE_LEASE (election_timer > 0 || granted_lease_timer > 0)
#endif
#define IS_VISIBLE(number) \
  (number <= acknowledged_revision || change_timers[number] == 0 || !MAY_HAVE_LEASE)

#ifdef WEAKEN_NO_QUORUM_CONFIRMATION
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED (poll.term == term || confirmation_timer > 0)
#endif

#ifdef WEAKEN_NO_CURSOR_TERM_CHECK
#define ACCEPTS_CURSOR true
#else
#define ACCEPTS_CURSOR (cursor_term <= poll.term)
#endif

#ifdef WEAKEN_PUSH_SKIPS_ROWS
#define FOLLOWS_CURSOR true
#else
#define FOLLOWS_CURSOR (push_start <= cursor_revision)
#endif

inline end_poll() {
  poll.state = idle;
  poll.term = 0;
  poll.host_timer = 0;
  poll.leader_timer = 0;
  poll.is_confirmed = false;
  poll.page_revision = 0;
  poll.is_complete = false
}

inline send_poll(leader_term) {
  poll.state = sent;
  poll.term = leader_term;
  poll.host_timer = (restart_timer == 0 -> LEASE_DURATION : 0)
}

inline answer_poll(is_last_page, may_grant_lease) {
  poll.state = answered;
  poll.is_complete = is_last_page;
  poll.page_revision = POLLED_REVISION - !is_last_page;
  poll.is_confirmed = (poll.is_confirmed && may_grant_lease);
  granted_lease_timer =
    (poll.is_confirmed && poll.term == term -> poll.leader_timer : granted_lease_timer);
  poll.leader_timer = 0
}

active proctype run_leaders() {
  end: do
  :: d_step { revision < MAX_REVISION -> revision++; change_timers[revision] = LEASE_OVERLAP }
  :: d_step {
       visible_revision < revision && IS_VISIBLE(visible_revision + 1) ->
       visible_revision++;
       change_timers[visible_revision] = 0
     }
  :: d_step {
       term == 0 ->
       term = 1;
       deposed_revision = revision;
       confirmation_timer = CONFIRMATION_AGE + 1;
       election_timer = LEASE_OVERLAP;
       acknowledged_revision = 0;
       granted_lease_timer = 0
     }
  :: d_step {
       poll.state == sent && ACCEPTS_CURSOR ->
       poll.state = received;
       poll.leader_timer = LEASE_DURATION;
       poll.is_confirmed = IS_CONFIRMED;
       acknowledged_revision = (poll.term == term && cursor_revision > acknowledged_revision
                                  -> cursor_revision : acknowledged_revision)
     }
  :: d_step { revision > 0 -> push_term = term; push_start = revision - 1; push_end = revision }
  :: d_step { poll.state == received -> answer_poll(true, true) }
  :: d_step { poll.state == received -> answer_poll(true, false) }
  :: d_step {
       poll.state == received && cursor_revision + 1 < POLLED_REVISION -> answer_poll(false, false)
     }
  od
}

active proctype run_host() {
  end: do
  :: d_step { poll.state == idle -> send_poll(0) }
  :: d_step { poll.state == idle -> send_poll(term) }
  :: d_step { end_poll() }
  :: d_step {
       push_end > cursor_revision && push_term == cursor_term && FOLLOWS_CURSOR ->
       cached_revision =
         (cached_revision == cursor_revision && push_start <= cursor_revision
            -> push_end : cached_revision);
       cursor_revision = push_end;
       acknowledged_revision = (push_term == term && push_end > acknowledged_revision
                                  -> push_end : acknowledged_revision)
     }
  :: d_step {
       poll.state == answered ->
       cursor_revision = (cursor_term == poll.term && cursor_revision > poll.page_revision
                            -> cursor_revision : poll.page_revision);
       cursor_term = poll.term;
       cached_revision = (poll.is_complete -> cursor_revision : cached_revision);
#ifdef WEAKEN_LEASE_FROM_ARRIVAL
       poll.host_timer = LEASE_DURATION;
#endif
#ifndef WEAKEN_INCOMPLETE_PAGE_KEEPS_LEASE
       lease_timer = (poll.is_complete -> lease_timer : 0);
#endif
       lease_timer = (poll.is_confirmed -> poll.host_timer : lease_timer);
       end_poll()
     }
  :: d_step {
       restart_timer = RESTART_WAIT;
       cursor_term = 0;
       cursor_revision = 0;
       cached_revision = 0;
       lease_timer = 0;
       end_poll()
     }
  od
}

active proctype advance_time() {
  end: do
  :: d_step {
       DECREMENT(change_timers[1]);
       DECREMENT(change_timers[2]);
       DECREMENT(election_timer);
       DECREMENT(granted_lease_timer);
       DECREMENT(confirmation_timer);
       DECREMENT(lease_timer);
       DECREMENT(restart_timer);
       DECREMENT(poll.host_timer);
       DECREMENT(poll.leader_timer)
     }
  od
}

active proctype check_invariant() {
  end: do
  :: assert(lease_timer == 0 || cached_revision >= visible_revision)
  od
}
