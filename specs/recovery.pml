/* Replica recovery: elections, commits and restarts with kept, old or empty disks.
 *
 * A request and its effect on the receiver are one step. The answer is stored at the requester,
 * which acts on it at any later time, even after the receiver has crashed.
 *
 * With REPLACEMENT, the last member starts empty and takes over the slot of the one before it. */

#ifndef MEMBERS
#define MEMBERS 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 2
#endif
/* Bit masks of the members that may crash and that may start an election. */
#ifndef CRASHING
#define CRASHING ALL
#endif
#ifndef CAMPAIGNING
#define CAMPAIGNING ALL
#endif

#define ALL ((1 << MEMBERS) - 1)
#define BIT(m) (1 << (m))
#define HAS(set, m) (((set) >> (m)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define POSITION(m) (member[m].log[member[m].last] * (MAX_INDEX + 1) + member[m].last)

#define OLD 0
#define JOINT 1
#define NEW 2
#define PHASE(m) member[m].phase[member[m].last]

/* Quorums count the slots that `set` fills in the last membership of `self`. */
#ifdef REPLACEMENT
#define SLOTS (MEMBERS - 1)
#define OUTGOING (MEMBERS - 2)
#define INCOMING (MEMBERS - 1)
#ifdef WEAKEN_JOINT_SLOT_NEEDS_ONE
#define HAS_JOINT_SLOT(set) (HAS(set, OUTGOING) | HAS(set, INCOMING))
#else
#define HAS_JOINT_SLOT(set) (HAS(set, OUTGOING) & HAS(set, INCOMING))
#endif
#define COUNT_SLOTS(set) (COUNT((set) & (BIT(OUTGOING) - 1)) + (PHASE(self) == JOINT -> \
    HAS_JOINT_SLOT(set) : HAS(set, (PHASE(self) == OLD -> OUTGOING : INCOMING))))
#define IS_MEMBER(m) (PHASE(self) == JOINT || (m) != (PHASE(self) == OLD -> INCOMING : OUTGOING))
#else
#define SLOTS MEMBERS
#define COUNT_SLOTS(set) COUNT(set)
#define IS_MEMBER(m) true
#endif
#define IS_MAJORITY(set) (2 * COUNT_SLOTS(set) > SLOTS)

#ifdef WEAKEN_NO_JOINT_PHASE
#define NEXT_PHASE NEW
#else
#define NEXT_PHASE (PHASE(self) + 1)
#endif

#ifdef WEAKEN_MAJORITY_COMPARES_LOGS
#define IS_UNANIMOUS(set) IS_MAJORITY(set)
#else
#define IS_UNANIMOUS(set) (COUNT_SLOTS(set) == SLOTS)
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

typedef Member {
  byte term = 1;
  byte log[MAX_INDEX + 1]; /* The term of each entry, from index 1. */
  byte phase[MAX_INDEX + 1]; /* The membership as of each entry. */
  byte last;
  bool voting = true;
  byte role;
  /* A candidate's or leader's knowledge of the others. */
  byte current;  /* The members whose running incarnation is the one that it has seen. */
  byte answered; /* Candidate: votes of the incarnations that granted the pre-vote. */
  byte voters;   /* The members that answered as voters. */
  byte matched[MEMBERS];
  byte barrier[MEMBERS]; /* The first index appended after the incarnation was seen. */
  byte commit
}

Member member[MEMBERS];

/* History variables, which no member reads. */
byte damaged; /* The members with an old or empty disk that have not caught up. */
byte committed[MAX_INDEX + 1];
byte led_terms;

byte i, j, holders, fresh; /* Scratch variables, 0 between steps. */

inline become_follower(m) {
  member[m].role = FOLLOWER;
  member[m].current = 0;
  member[m].answered = 0;
  member[m].voters = 0;
  member[m].commit = 0;
  for (i : 0 .. MEMBERS - 1) { member[m].matched[i] = 0; member[m].barrier[i] = 0 }
  i = 0
}

inline adopt_term(m, new_term) {
  member[m].term = new_term;
  become_follower(m)
}

inline record_status(observer, m) {
  member[observer].voters = member[observer].voters | (member[m].voting << m)
}

inline promote_member(m) {
  member[m].voting = true;
  damaged = damaged & ~BIT(m)
}

inline append_entry(self) {
  member[self].phase[member[self].last + 1] = PHASE(self);
  member[self].last++;
  member[self].log[member[self].last] = member[self].term;
  member[self].matched[self] = member[self].last
}

inline observe_incarnation(self, peer) {
  member[self].current = member[self].current | BIT(peer);
  member[self].voters = member[self].voters & ~BIT(peer);
  member[self].matched[peer] = 0;
  member[self].barrier[peer] = member[self].last + 1;
  record_status(self, peer)
}

inline become_leader(self) {
  assert(!HAS(led_terms, member[self].term));
  led_terms = led_terms | BIT(member[self].term);
  become_follower(self);
  member[self].role = LEADER;
  /* The earliest possible observation gives the lowest barriers, which is the worst case. */
  for (j : 0 .. MEMBERS - 1) { observe_incarnation(self, j) }
  j = 0;
  append_entry(self)
}

inline restart_member(m) {
  become_follower(m);
#ifndef WEAKEN_VOTE_AFTER_RESTART
  member[m].voting = false;
#endif
  for (i : 0 .. MEMBERS - 1) { member[i].current = member[i].current & ~BIT(m) }
  i = 0
}

/* Loses the last entry or one term. Repeated, this gives any older disk and the empty one. */
inline roll_back_disk(m) {
  damaged = damaged | BIT(m);
  if
  :: member[m].term > 1 && member[m].term > member[m].log[member[m].last] -> member[m].term--
  :: else -> member[m].log[member[m].last] = 0; PHASE(m) = OLD; member[m].last--
  fi
}

/* Every incarnation that granted the pre-vote started before this step. */
inline start_vote(self) {
  adopt_term(self, member[self].term + 1);
  member[self].role = CANDIDATE;
  member[self].current = ALL;
  member[self].answered = BIT(self);
  record_status(self, self)
}

inline grant_vote(self, peer) {
  adopt_term(peer, member[self].term);
  member[self].answered = member[self].answered | (member[self].current & BIT(peer));
  record_status(self, peer)
}

inline replicate_entry(self, peer) {
  adopt_term(peer, member[self].term);
  member[self].matched[peer]++;
  j = member[self].matched[peer];
  if
  :: member[peer].log[j] != member[self].log[j] ->
    for (i : j .. MAX_INDEX) { member[peer].log[i] = 0; member[peer].phase[i] = OLD }
    member[peer].log[j] = member[self].log[j];
    member[peer].phase[j] = member[self].phase[j];
    member[peer].last = j
  :: else
  fi;
  i = 0;
  j = 0;
  record_status(self, peer)
}

/* Commits the highest entry of the leader's term that a quorum has acknowledged. */
inline advance_commit(self) {
  for (j : member[self].commit + 1 .. member[self].last) {
    for (i : 0 .. MEMBERS - 1) { holders = holders | ((member[self].matched[i] >= j) << i) }
    for (i : 0 .. MEMBERS - 1) { fresh = fresh | ((member[self].barrier[i] <= j) << i) }
    if
    :: member[self].log[j] == member[self].term &&
       (IS_MAJORITY(holders & member[self].voters) || IS_UNANIMOUS(holders & fresh)) ->
      member[self].commit = j
    :: else
    fi;
    holders = 0;
    fresh = 0
  }
  for (j : 1 .. member[self].commit) {
    assert(committed[j] == 0 || committed[j] == member[self].log[j]);
    committed[j] = member[self].log[j]
  }
  i = 0;
  j = 0
}

#define IS_FOLLOWING (member[self].role == LEADER && HAS(member[self].current, peer) && \
                      member[peer].term <= member[self].term)

#ifdef WEAKEN_HEARTBEATS_REPLACE_BARRIER
#define CONFIRMS(m) ((m) < MEMBERS && member[(m) % MEMBERS].voting && \
                     member[(m) % MEMBERS].term == member[self].term)
#define IS_CAUGHT_UP (member[self].matched[peer] == member[self].last && \
    2 * (CONFIRMS(0) + CONFIRMS(1) + CONFIRMS(2) + CONFIRMS(3) + CONFIRMS(4)) > MEMBERS)
#elif defined(WEAKEN_RESUME_AFTER_COMPARISON)
/* Members vote again once the logs are compared, before they have adopted the winner's. */
#define IS_CAUGHT_UP (member[self].term > 1 && \
                      member[self].barrier[peer] == member[self].barrier[self])
#else
#define IS_CAUGHT_UP (member[self].matched[peer] >= member[self].barrier[peer] && \
                      member[self].commit >= member[self].barrier[peer])
#endif

proctype run_member(byte self) {
  end: do
  :: d_step { HAS(CRASHING, self) -> restart_member(self) }
  :: d_step {
       HAS(CRASHING, self) && 2 * COUNT(damaged | BIT(self)) < MEMBERS &&
       (member[self].term > 1 || member[self].last > 0) ->
       roll_back_disk(self);
       restart_member(self)
     }
  :: d_step {
       HAS(CAMPAIGNING, self) && IS_MEMBER(self) && member[self].term < MAX_TERM -> start_vote(self)
     }
  :: d_step {
       member[self].role == CANDIDATE && member[self].last < MAX_INDEX &&
       ((member[self].voting && IS_MAJORITY(member[self].voters)) ||
        IS_UNANIMOUS(member[self].answered)) -> become_leader(self)
     }
  :: d_step { member[self].role == LEADER && member[self].last < MAX_INDEX -> append_entry(self) }
  :: d_step { member[self].role == LEADER -> advance_commit(self) }
#ifdef REPLACEMENT
  :: d_step {
       member[self].role == LEADER && member[self].last < MAX_INDEX && member[self].commit > 0 &&
       member[self].phase[member[self].commit] == PHASE(self) &&
       (PHASE(self) == OLD -> HAS(member[self].voters, INCOMING)
                            : PHASE(self) == JOINT && self != OUTGOING) ->
       append_entry(self);
       PHASE(self) = NEXT_PHASE
     }
#endif
  od
}

/* The requests from `self` to `peer`. A leader promotes itself by the same rule as a follower. */
proctype run_link(byte self; byte peer) {
  end: do
  :: d_step {
       member[self].role == CANDIDATE && IS_MEMBER(peer) && member[peer].term < member[self].term &&
       POSITION(peer) <= POSITION(self) -> grant_vote(self, peer)
     }
  :: d_step {
       member[self].role == LEADER && !HAS(member[self].current, peer) ->
       observe_incarnation(self, peer)
     }
  :: d_step {
       IS_FOLLOWING && member[self].matched[peer] < member[self].last -> replicate_entry(self, peer)
     }
  :: d_step { IS_FOLLOWING && IS_CAUGHT_UP -> promote_member(peer); record_status(self, peer) }
  od
}

init {
  atomic {
#ifdef REPLACEMENT
    member[INCOMING].voting = false;
#endif
    become_leader(0);
    for (i : 0 .. MEMBERS - 1) {
      run run_member(i);
      for (j : 0 .. MEMBERS - 1) { run run_link(i, j) }
    }
    i = 0;
    j = 0
  }
}
