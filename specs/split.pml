/* A region split, for one user in a tile that goes from the parent to the child.
 *
 * Each step of a region is a commit, so a failover loses only the progress of the sweep. A message
 * stays deliverable for ever, which covers loss, delay, duplication and reordering. The terminal
 * and the parent learn of the split at different times. Odd sequence numbers are requests, and even
 * ones releases. */

#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 6
#endif

#define PARENT 0
#define CHILD 1
#define HAS(set, number) (((set) >> (number)) & 1)
#define ADD(set, number) set = set | (1 << (number))
#define SERVES(region) (state[region] == admitted || state[region] == transferring)

mtype = { released, admitted, transferring, transferred };

/* The user's entry in each ledger. */
mtype state[2] = released;
byte version[2];

bool parent_has_split, is_swept;

/* The terminal. */
bool terminal_has_split, is_answered = true;
byte sequence, bound_region;

/* The messages sent so far, as sets of sequence numbers. */
byte requests[2], answers, redirects, offers, receipts;

active proctype run_terminal() {
  end: do
  :: d_step {
       terminal_has_split = true;
#ifdef WEAKEN_TERMINAL_REBINDS_AT_SPLIT
       bound_region = CHILD
#endif
     }
  :: d_step {
       is_answered && sequence < MAX_SEQUENCE ->
       sequence++;
       is_answered = false;
       bound_region = (sequence % 2 -> terminal_has_split : bound_region)
     }
  :: d_step { !is_answered -> ADD(requests[bound_region], sequence) }
  :: d_step { HAS(answers, sequence) -> is_answered = true }
  :: d_step { HAS(redirects, sequence) -> bound_region = CHILD }
  od
}

active proctype run_sweeper() {
  end: do
  :: parent_has_split = true
  :: is_swept = false /* A failover. */
  :: d_step {
       parent_has_split && !is_swept ->
       is_swept = true;
       state[PARENT] = (state[PARENT] == admitted -> transferring : state[PARENT])
     }
  :: d_step { state[PARENT] == transferring -> ADD(offers, version[PARENT]) }
  od
}

inline handle_request(region) {
  if
  :: state[region] == transferred -> ADD(redirects, number)
#ifndef WEAKEN_RELEASE_DURING_TRANSFER
  :: state[region] == transferring && number > version[region]
#endif
  :: else ->
    if
    :: number > version[region] ->
      version[region] = number;
      state[region] = (number % 2 -> admitted : released);
#ifndef WEAKEN_NO_SWEEP_OF_LATE_USERS
      is_swept = is_swept && region == CHILD
#endif
    :: else
    fi;
    ADD(answers, number)
  fi
}

#ifdef WEAKEN_DEPART_BEFORE_RECEIPT
#define CONFIRMATIONS offers
#else
#define CONFIRMATIONS receipts
#endif
#ifdef WEAKEN_NO_VERSION_CHECK
#define IS_NEWER true
#else
#define IS_NEWER (number > version[CHILD])
#endif

proctype deliver_messages(byte number) {
  end: do
  :: d_step { HAS(requests[PARENT], number) && number >= version[PARENT] -> handle_request(PARENT) }
  :: d_step { HAS(requests[CHILD], number) && number >= version[CHILD] -> handle_request(CHILD) }
  :: d_step { HAS(offers, number) && IS_NEWER -> version[CHILD] = number; state[CHILD] = admitted }
  :: d_step { HAS(offers, number) && number <= version[CHILD] -> ADD(receipts, number) }
  :: d_step {
       HAS(CONFIRMATIONS, number) && state[PARENT] == transferring && version[PARENT] == number ->
       state[PARENT] = transferred;
       ADD(redirects, number)
     }
  od
}

active proctype check_invariants() {
  d_step {
    /* An acknowledged admission is served without a gap, and an acknowledged release is final. */
    assert(!is_answered || (SERVES(PARENT) || SERVES(CHILD)) == sequence % 2);
    /* A complete sweep leaves no user in the parent. */
    assert(!is_swept || state[PARENT] != admitted)
  }
}

init {
  byte number;
  atomic { for (number : 1 .. MAX_SEQUENCE) { run deliver_messages(number) } }
}
