/* The registry's row of one customer, and its entries in the regions' ledgers. A generated user's
 * terminal acts like the row, without the audit.
 *
 * Each step is a commit. A failover therefore loses only a region's set of obsolete redirects, and
 * leaves the old leader's messages in flight. Any message can be lost, and HELD_COUNT messages can
 * be held and delivered later, repeatedly. No two transfers or redirects have the same epoch.
 *
 * 1. An admitted customer is served by some region, also during a transfer.
 * 2. At most one region has admitted the user, and none once the row is released or refused.
 * 3. From every state, SETTLING_ROUNDS rounds without faults leave the user only in the region of
 *    its tile and under the row's generation or, after a release, in no region. */

#ifndef REGIONS
#define REGIONS 2
#endif
#ifndef MAX_GENERATION
#define MAX_GENERATION 4
#endif
#ifndef MAX_MOVES
#define MAX_MOVES 2
#endif
#ifndef MAX_EPOCH
#define MAX_EPOCH 3
#endif
#ifndef HELD_COUNT
#define HELD_COUNT 1
#endif
#define SETTLING_ROUNDS 12

mtype = {
  released, refused, admitted, transferring, transferred, /* States of an entry, and answers. */
  requesting, changing, releasing,                        /* Further phases of a row. */
  request, release, offer, receipt, notice, scanned_entry /* Further messages. */
};

typedef Entry {
  mtype state = released;
  byte sequence, transfer_count, destination, redirected_sequence;
  bool is_obsolete
}

/* `region` is the receiver or, if the registry receives it, the sender. `other_region` is the
 * region of a request's tile, the destination of a redirect, or the sender of an offer. */
typedef Message {
  mtype kind;
  byte region, other_region, sequence, transfer_count
}

/* The row. */
mtype phase = released;
byte generation, row_region;
bool requests_admission;

Entry ledger[REGIONS];
Message held[HELD_COUNT];
byte tile_region, move_count, epoch;

/* Scratch variables, 0 between steps. */
Message message;
byte r, i, round;
bool is_settling, is_refusing;

#define IS_ADMITTED (phase == admitted || phase == changing)
#define IS_BOUND (phase != released && phase != refused)
#define SERVES(region) (ledger[region].state == admitted || ledger[region].state == transferring)
#define VERSION(value) (value.sequence * 256 + value.transfer_count)
#define ENTRY ledger[message.region]
#define HAS_FREE_GENERATION (is_settling || generation < MAX_GENERATION)
#define HAS_FREE_EPOCH (is_settling || epoch < MAX_EPOCH)
#define MAY_NEED_EPOCH \
  (message.kind == request && message.other_region != message.region && !IS_DECIDED)

inline set_message(target, new_kind, new_region, new_other_region, new_sequence, new_count) {
  target.other_region = new_other_region;
  target.region = new_region;
  target.kind = new_kind;
  target.sequence = new_sequence;
  target.transfer_count = new_count
}

#define COPY_MESSAGE(source, target) \
  set_message(target, source.kind, source.region, source.other_region, source.sequence, \
              source.transfer_count)
#define CLEAR_MESSAGE(target) set_message(target, 0, 0, 0, 0, 0)

/* ---- The registry ---- */

inline start_request() {
  row_region = (IS_BOUND -> row_region : tile_region);
  phase = (IS_ADMITTED -> changing : requesting);
  generation++
}

inline start_release() {
  phase = (IS_BOUND -> releasing : released);
  generation++
}

/* The registry also repeats the request of an admitted row, to verify it. */
inline make_request() {
  set_message(message, (phase == releasing -> release : request), row_region,
              (phase == releasing -> 0 : tile_region), generation, 0)
}

#ifdef WEAKEN_NO_GENERATION_CHECK
#define IS_CURRENT_ANSWER (message.region == row_region)
#else
#define IS_CURRENT_ANSWER (message.region == row_region && message.sequence == generation)
#endif

inline apply_decision() {
  if
  :: !IS_BOUND || !IS_CURRENT_ANSWER || (message.kind == transferred && !HAS_FREE_GENERATION)
  :: else ->
    if
    :: message.kind == transferred ->
      row_region = message.other_region;
#ifndef WEAKEN_REDIRECT_KEEPS_GENERATION
      generation = generation + !IS_ADMITTED
#endif
    :: message.kind != transferred && phase == releasing -> phase = released
    :: message.kind == admitted && phase != releasing -> phase = admitted
    :: message.kind == refused && phase != releasing -> phase = refused
    :: else -> start_request()
    fi
  fi;
  CLEAR_MESSAGE(message)
}

/* Replaces `message`, an entry that a ledger has served, with a release or with nothing. */
inline compare_entry() {
  if
  :: !IS_BOUND && message.sequence < generation ->
    message.kind = release;
    message.sequence = generation
  :: !IS_BOUND && message.sequence == generation && HAS_FREE_GENERATION ->
    row_region = message.region;
    phase = (requests_admission -> requesting : releasing);
    generation++
  :: phase == admitted && message.region != row_region ->
    if
    :: message.sequence == generation && message.region == tile_region -> row_region = tile_region
    :: else ->
      if
      :: !SERVES(row_region) || ledger[row_region].sequence != generation
      :: else ->
        if
        :: message.sequence < generation -> message.kind = release; message.sequence++
        :: message.sequence == generation && HAS_FREE_GENERATION -> start_request()
        :: else
        fi
      fi
    fi
  :: else
  fi;
  message.kind = (message.kind == release -> release : 0)
}

/* ---- The regions ---- */

inline set_destination(entry, new_state, new_destination) {
  entry.state = new_state;
  entry.destination = new_destination;
  epoch++;
  entry.transfer_count = epoch
}

inline decide_request() {
  ENTRY.transfer_count = (ENTRY.is_obsolete -> 0 : ENTRY.transfer_count);
  ENTRY.is_obsolete = false;
  ENTRY.destination = 0;
  ENTRY.redirected_sequence = 0;
  ENTRY.sequence = message.sequence;
  if
  :: message.kind == release -> ENTRY.state = released
  :: message.kind == request && ENTRY.state == admitted
  :: message.kind == request && ENTRY.state != admitted && message.other_region != message.region ->
    set_destination(ENTRY, transferred, message.other_region)
  :: else -> ENTRY.state = (is_refusing -> refused : admitted)
  fi
}

#ifdef WEAKEN_NO_SEQUENCE_CHECK
#define IS_OUTDATED false
#else
#define IS_OUTDATED (message.sequence < ENTRY.sequence)
#endif
#ifdef WEAKEN_DECIDE_REDIRECTED_SEQUENCE
#define WAS_REDIRECTED false
#else
#define WAS_REDIRECTED \
  (message.sequence <= ENTRY.sequence || message.sequence <= ENTRY.redirected_sequence)
#endif
#define IS_DECIDED \
  (ENTRY.state == transferred -> !ENTRY.is_obsolete || WAS_REDIRECTED \
                               : message.sequence == ENTRY.sequence)

/* Replaces `message` with its answer, or with nothing. */
inline handle_request() {
  if
  :: IS_OUTDATED || (!IS_DECIDED && ENTRY.state == transferring) -> message.kind = 0
  :: !IS_OUTDATED && IS_DECIDED
  :: else -> decide_request()
  fi;
  message.kind = (message.kind == 0 -> 0 : (SERVES(message.region) -> admitted : ENTRY.state));
  if
  :: message.kind == transferred && !WAS_REDIRECTED -> ENTRY.redirected_sequence = message.sequence
  :: else
  fi;
  message.other_region = (message.kind == transferred -> ENTRY.destination : 0)
}

/* Replaces `message` with its receipt, or with nothing. */
inline handle_offer() {
  if
  :: VERSION(ENTRY) >= VERSION(message) ->
    set_message(message, receipt, message.other_region, message.other_region, message.sequence,
                message.transfer_count)
  :: else ->
    ENTRY.state = admitted;
    ENTRY.sequence = message.sequence;
    ENTRY.transfer_count = message.transfer_count;
    ENTRY.destination = 0;
    ENTRY.redirected_sequence = 0;
    ENTRY.is_obsolete = false;
    message.kind = 0
  fi
}

inline make_transfer_message() {
  set_message(message, (ledger[r].state == transferring -> offer : notice), ledger[r].destination,
              r, ledger[r].sequence, ledger[r].transfer_count)
}

/* Replaces `message` with the response, or with nothing. */
inline deliver_message() {
  if
  :: message.kind == request || message.kind == release -> handle_request()
  :: message.kind == offer -> handle_offer()
  :: message.kind == receipt ->
    ENTRY.state = (ENTRY.state == transferring && VERSION(ENTRY) == VERSION(message) -> transferred
                                                                                    : ENTRY.state);
    message.kind = 0
  :: message.kind == notice ->
#ifndef WEAKEN_NO_REDIRECT_NOTICE
    ENTRY.is_obsolete = (ENTRY.is_obsolete || (ENTRY.state == transferred
#ifndef WEAKEN_NO_NOTICE_VERSION_CHECK
                                               && VERSION(ENTRY) <= VERSION(message)
#endif
                                               ));
#endif
    message.kind = 0
  :: message.kind == scanned_entry ->
#ifdef WITHOUT_AUDIT
    message.kind = 0
#else
    compare_entry()
#endif
  :: else -> apply_decision()
  fi
}

/* ---- The properties ---- */

inline check_invariants() {
  for (r : 0 .. REGIONS - 1) { i = i + SERVES(r) }
  assert(!IS_ADMITTED || i > 0);
  i = 0;
  for (r : 0 .. REGIONS - 1) { i = i + (ledger[r].state == admitted) }
  assert(i <= IS_BOUND);
  i = 0;
  r = 0
}

#define IS_SETTLED_IN(region) \
  (requests_admission && region == tile_region \
     -> ledger[region].state == admitted && ledger[region].sequence == generation : !SERVES(region))
#define IS_SETTLED \
  ((requests_admission -> phase == admitted : phase == released) && IS_SETTLED_IN(0) && \
   IS_SETTLED_IN(1) && IS_SETTLED_IN(REGIONS - 1))

inline settle_customer() {
  is_settling = true;
  do
  :: IS_SETTLED -> break
  :: else ->
    assert(round < SETTLING_ROUNDS);
    round++;
    for (i : 0 .. 3 * REGIONS - 1) {
      r = i % REGIONS;
      if
      :: i == 0 && requests_admission && !IS_BOUND -> start_request()
      :: i == 1 && IS_BOUND -> make_request()
      :: i / REGIONS == 1 && ledger[r].state == admitted && r != tile_region ->
        set_destination(ledger[r], transferring, tile_region)
      :: i / REGIONS == 1 && (ledger[r].state == transferring || ledger[r].state == transferred) ->
        make_transfer_message()
      :: i / REGIONS == 2 && SERVES(r) ->
        set_message(message, scanned_entry, r, 0, ledger[r].sequence, 0)
      :: else
      fi;
      do
      :: message.kind != 0 -> deliver_message()
      :: else -> break
      od
    }
  od;
  /* All settled states are the same final state. */
  for (r : 0 .. REGIONS - 1) {
    ledger[r].state = 0;
    ledger[r].sequence = 0;
    ledger[r].transfer_count = 0;
    ledger[r].destination = 0;
    ledger[r].redirected_sequence = 0;
    ledger[r].is_obsolete = false
  }
  for (i : 0 .. HELD_COUNT - 1) { CLEAR_MESSAGE(held[i]) }
  CLEAR_MESSAGE(message);
  generation = 0; row_region = 0; tile_region = 0; move_count = 0; epoch = 0; round = 0
}

/* ---- The steps ---- */

inline change_row() {
  if
  :: !requests_admission -> requests_admission = true
  :: requests_admission && HAS_FREE_GENERATION ->
    requests_admission = false;
    if
    :: phase == released || phase == releasing
    :: else -> start_release()
    fi
  :: requests_admission && HAS_FREE_GENERATION && phase != releasing -> start_request()
#ifdef WEAKEN_REQUEST_BEFORE_RELEASE
  :: requests_admission && HAS_FREE_GENERATION && phase == releasing ->
    phase = released;
    start_request()
#endif
#ifdef WEAKEN_SEND_BEFORE_COMMIT
  :: !IS_BOUND && HAS_FREE_GENERATION -> /* A failover then discards the proposal. */
    set_message(message, request, tile_region, tile_region, generation + 1, 0)
#endif
#ifdef WEAKEN_RELEASE_IN_TILE_REGION
  :: phase == releasing -> row_region = tile_region
#endif
  :: IS_BOUND -> make_request()
  fi
}

inline run_region() {
  select (r : 0 .. REGIONS - 1);
  if
  /* By symmetry, the first move goes to region 1. */
  :: r != tile_region && move_count < MAX_MOVES && r <= move_count + 1 ->
    tile_region = r;
    move_count++
  :: ledger[r].state == admitted && r != tile_region && HAS_FREE_EPOCH ->
    set_destination(ledger[r], transferring, tile_region)
  :: ledger[r].state == transferring || ledger[r].state == transferred -> make_transfer_message()
  :: SERVES(r) -> set_message(message, scanned_entry, r, 0, ledger[r].sequence, 0)
  :: ledger[r].is_obsolete = false /* A failover. */
  fi;
  r = 0
}

init {
  do
  :: atomic {
       if
       :: change_row()
       :: run_region()
       :: select (i : 0 .. HELD_COUNT - 1); COPY_MESSAGE(held[i], message)
       fi;
       do
       :: break
       :: message.kind != 0 ->
         select (i : 0 .. HELD_COUNT - 1);
         COPY_MESSAGE(message, held[i]);
         break
       :: message.kind != 0 && (HAS_FREE_EPOCH || !MAY_NEED_EPOCH) ->
         if
         :: message.kind == request -> is_refusing = true
         :: skip
         fi;
         d_step { deliver_message(); is_refusing = false }
       od;
       skip;
       d_step { i = 0; CLEAR_MESSAGE(message); check_invariants() }
     }
  :: d_step { settle_customer() }; break
  od
}
