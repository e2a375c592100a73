/* Holds: the registry is the only authority for the capacity of minimums. One user, two regions.
 *
 * This models a design that the code does not implement yet. See journal/registry-models.md.
 *
 * Each step is a commit. A message between a region and the registry can be lost, and one can be held
 * and delivered later, repeatedly. Requests reach only the region that holds the user, or that is to
 * admit it, as in customers.pml. The registry keeps a row and a hold for each region.
 *
 * 1. The registry charges at least the user's admitted rate. After its own `recover` it may
 *    first read the ledgers, and admits nothing meanwhile. After a region's, it may await the resend.
 * 2. From every state, once transfers end and messages arrive, no hold remains, and the registry
 *    charges exactly the admitted rate, in the user's tile. */

#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2
#endif
#ifndef MAX_TRANSFERS
#define MAX_TRANSFERS 1
#endif
#ifndef MAX_MOVES
#define MAX_MOVES 0
#endif
#ifndef MAX_REGISTRY_RECOVERIES
#define MAX_REGISTRY_RECOVERIES 0
#endif
/* Needs MAX_TRANSFERS=0, because the model lacks the repair of a user that two ledgers serve. */
#ifndef MAX_REGION_RECOVERIES
#define MAX_REGION_RECOVERIES 0
#endif
#define REGIONS 2
#define MAX_RATE 2
#define MAX(first, second) ((first) > (second) -> (first) : (second))

mtype = { admitted, transferring, transferred, forward, hold_reply, inquiry, report };

/* A released or refused user is `admitted` with rate 0. Only `recover` raises a term here. */
typedef Row {
  mtype state = admitted;
  byte sequence, transfer_count, rate, tile;
  byte fenced_sequence; /* The region uses no hold up to this number. */
  byte term, index
}

typedef Hold { byte sequence, rate, term }

/* Only a report uses all of `row`. */
typedef Message {
  mtype kind;
  byte region, registry_term;
  Row row
}

/* The last request. Rate 0 is a release. */
byte sequence, requested_rate, home_region;

/* The regions. */
Row ledger[REGIONS];
byte known_registry_term[REGIONS];
byte backup_sequence, backup_rate;

/* The registry. */
Row rows[REGIONS];
Hold holds[REGIONS];
byte registry_term;

Message held, empty_message;
byte transfer_count, move_count, region_recovery_count;

/* Scratch variables, 0 between steps. */
Message message;
byte r, charged_rate;

#define ENTRY ledger[message.region]
#define HOME ledger[home_region]
#define VERSION(row) (row.sequence * 16 + row.transfer_count)
#define LOG_POSITION(row) (row.term * 64 + row.index)

#ifdef WEAKEN_ADMIT_BEFORE_READING
#define HAS_READ_LEDGERS true
#else
#define HAS_READ_LEDGERS \
  (known_registry_term[0] == registry_term && known_registry_term[1] == registry_term)
#endif

/* WEAKEN_SINGLE_ROW keeps one row, in the order (sequence, transfer_count, term, index). */
#ifdef WEAKEN_SINGLE_ROW
#define ROW rows[0]
#define IS_NEWER \
  (VERSION(message.row) * 256 + LOG_POSITION(message.row) >= VERSION(ROW) * 256 + LOG_POSITION(ROW))
#define IS_CHARGED(region) (region == 0)
#else
#define ROW rows[message.region]
#ifdef WEAKEN_UNORDERED_REPORTS
#define IS_NEWER true
#else
#define IS_NEWER (LOG_POSITION(message.row) >= LOG_POSITION(ROW))
#endif
/* A departure stays charged until the destination has reported that version, or a later one. */
#ifdef WEAKEN_DEPARTURE_ENDS_CHARGE
#define IS_CHARGED(region) (rows[region].state != transferred)
#else
#define IS_CHARGED(region) \
  (rows[region].state == admitted || VERSION(rows[1 - region]) < VERSION(rows[region]))
#endif
#endif

inline copy_row(source, target) {
  target.state = source.state;
  target.sequence = source.sequence;
  target.transfer_count = source.transfer_count;
  target.rate = source.rate;
  target.tile = source.tile;
  target.fenced_sequence = source.fenced_sequence;
  target.term = source.term;
  target.index = source.index
}

inline copy_message(source, target) {
  target.kind = source.kind;
  target.region = source.region;
  target.registry_term = source.registry_term;
  copy_row(source.row, target.row)
}

inline end_hold(hold) {
  hold.sequence = 0;
  hold.rate = 0;
  hold.term = 0
}

inline make_report(sender) {
  message.kind = report;
  message.region = sender;
  copy_row(ledger[sender], message.row)
}

/* ---- The registry ---- */

/* A hold belongs to one region. A later one includes the rate of the hold that it replaces. */
inline handle_forward() {
  r = message.region;
#ifdef WEAKEN_HOLD_WITHOUT_REGION
  r = (holds[1 - r].sequence == message.row.sequence -> 1 - r : r);
#endif
  if
  :: HAS_READ_LEDGERS ->
    holds[r].sequence = MAX(holds[r].sequence, message.row.sequence);
    holds[r].rate = MAX(holds[r].rate, message.row.rate);
    holds[r].term = MAX(holds[r].term, message.row.term);
    message.kind = hold_reply;
    message.registry_term = registry_term
  :: else -> message.kind = 0
  fi
}

#ifdef WEAKEN_OUTCOME_IGNORES_REGION_TERM
#define IS_OF_HOLD_TERM true
#else
#define IS_OF_HOLD_TERM (message.row.term >= holds[message.region].term)
#endif

inline handle_report() {
  if
  :: IS_NEWER -> copy_row(message.row, ROW)
  :: else
  fi;
  if
  :: IS_OF_HOLD_TERM &&
     MAX(message.row.sequence, message.row.fenced_sequence) >= holds[message.region].sequence ->
    end_hold(holds[message.region])
  :: else
  fi;
  message.kind = 0
}

inline make_inquiry(receiver) {
  message.kind = inquiry;
  message.region = receiver;
  message.row.sequence = holds[receiver].sequence
}

/* ---- The regions ---- */

inline commit_decision(entry, new_sequence, new_rate) {
  entry.state = admitted;
  entry.sequence = new_sequence;
  entry.rate = new_rate;
  entry.index++
}

#define CAN_DECIDE(number) (HOME.state == admitted && number > HOME.sequence)
#ifdef WEAKEN_NO_FENCING_AFTER_RECOVER
#define IS_OF_REGISTRY_TERM true
#else
#define IS_OF_REGISTRY_TERM (message.registry_term == known_registry_term[message.region])
#endif
#ifdef WEAKEN_HOLD_IGNORES_REGION_TERM
#define IS_OF_REGION_TERM true
#else
#define IS_OF_REGION_TERM (message.row.term == ENTRY.term)
#endif
#ifdef WEAKEN_REVERSIBLE_OUTCOME
#define IS_FENCED false
#else
#define IS_FENCED (message.row.sequence <= ENTRY.fenced_sequence)
#endif

inline handle_hold_reply() {
  if
  :: message.region == home_region && CAN_DECIDE(message.row.sequence) && !IS_FENCED &&
     IS_OF_REGISTRY_TERM && IS_OF_REGION_TERM ->
    commit_decision(ENTRY, message.row.sequence, message.row.rate)
  :: else
  fi;
  message.kind = 0
}

/* The entry's own sequence number stays, or a later arrival would seem outdated. */
inline handle_inquiry() {
  if
  :: message.row.sequence > MAX(ENTRY.sequence, ENTRY.fenced_sequence) ->
    ENTRY.fenced_sequence = message.row.sequence;
    ENTRY.index++
  :: else
  fi;
  make_report(message.region)
}

inline continue_transfer(source) {
  if
  :: VERSION(ledger[1 - source]) < VERSION(ledger[source]) ->
    home_region = 1 - source;
    commit_decision(HOME, ledger[source].sequence, ledger[source].rate);
    HOME.transfer_count = ledger[source].transfer_count;
    HOME.tile = ledger[source].tile;
#ifdef WEAKEN_ARRIVAL_RESETS_FENCE
    HOME.fenced_sequence = 0
#endif
  :: else -> ledger[source].state = transferred; ledger[source].index++
  fi
}

/* Replaces `message` with the response, or with nothing. */
inline deliver_message() {
  if
  :: message.kind == forward -> handle_forward()
  :: message.kind == hold_reply -> handle_hold_reply()
  :: message.kind == inquiry -> handle_inquiry()
  :: message.kind == report -> handle_report()
  fi
}

/* The same call fences the holds of earlier terms. */
inline read_ledger(sender) {
  known_registry_term[sender] = registry_term;
  make_report(sender);
  handle_report()
}

/* ---- The properties ---- */

inline compute_charge() {
  for (r : 0 .. REGIONS - 1) {
    charged_rate = MAX(charged_rate, holds[r].rate);
    charged_rate = MAX(charged_rate, (IS_CHARGED(r) -> rows[r].rate : 0))
  }
}

inline check_invariant() {
  compute_charge();
  assert(!HAS_READ_LEDGERS || rows[0].term < ledger[0].term || charged_rate >= HOME.rate);
  charged_rate = 0;
  r = 0
}

inline settle_user() {
  do
  :: ledger[0].state == transferring -> continue_transfer(0)
  :: ledger[1].state == transferring -> continue_transfer(1)
  :: else -> break
  od;
  for (r : 0 .. REGIONS - 1) {
    known_registry_term[r] = registry_term;
    make_inquiry(r);
    handle_inquiry();
    handle_report();
    assert(holds[r].sequence == 0)
  }
  compute_charge();
  assert(charged_rate == HOME.rate);
  for (r : 0 .. REGIONS - 1) {
    assert(!IS_CHARGED(r) || rows[r].rate == 0 || rows[r].tile == HOME.tile)
  }
  r = 0
}

/* ---- The steps ---- */

inline run_user() {
  if
  :: sequence < MAX_SEQUENCE -> sequence++; select (requested_rate : 0 .. MAX_RATE)
  :: CAN_DECIDE(sequence) && requested_rate > HOME.rate && sequence > HOME.fenced_sequence ->
    message.kind = forward;
    message.region = home_region;
    message.row.sequence = sequence;
    message.row.rate = requested_rate;
    message.row.term = HOME.term
  /* A release, a reduction, or a refusal. */
  :: CAN_DECIDE(sequence) ->
    r = (requested_rate < HOME.rate -> requested_rate : HOME.rate);
    commit_decision(HOME, sequence, r)
#ifdef WEAKEN_INCREASE_WITHOUT_HOLD
  :: CAN_DECIDE(sequence) && HOME.rate > 0 -> commit_decision(HOME, sequence, requested_rate)
#endif
  :: HOME.state == admitted && HOME.rate > 0 && transfer_count < MAX_TRANSFERS ->
    transfer_count++;
    HOME.transfer_count = transfer_count;
    HOME.state = transferring;
    HOME.index++
  :: HOME.state == admitted && HOME.rate > 0 && move_count < MAX_MOVES ->
    move_count++;
    HOME.tile++;
    HOME.index++
#if MAX_REGION_RECOVERIES > 0
  :: region_recovery_count < MAX_REGION_RECOVERIES ->
    backup_sequence = HOME.sequence;
    backup_rate = HOME.rate
  :: region_recovery_count < MAX_REGION_RECOVERIES ->
    region_recovery_count++;
    commit_decision(HOME, backup_sequence, backup_rate);
    HOME.fenced_sequence = 0;
    HOME.term++;
    HOME.index = 0
#endif
  :: registry_term < MAX_REGISTRY_RECOVERIES ->
    registry_term++;
    d_step {
      for (r : 0 .. REGIONS - 1) {
        copy_row(empty_message.row, rows[r]);
        end_hold(holds[r])
      }
      r = 0
    }
  fi
}

inline run_region() {
  select (r : 0 .. REGIONS - 1);
  if
  :: make_report(r)
  :: holds[r].sequence > 0 -> make_inquiry(r)
  :: ledger[r].state == transferring -> continue_transfer(r)
  :: known_registry_term[r] < registry_term -> d_step { read_ledger(r) }
#ifdef WEAKEN_HOLD_TIMEOUT
  :: end_hold(holds[r])
#endif
  fi
}

init {
  do
  :: atomic {
       if
       :: run_user()
       :: run_region()
       :: copy_message(held, message)
       fi;
       do
       :: break
       :: message.kind != 0 -> copy_message(message, held); break
       :: d_step { message.kind != 0 -> deliver_message() }
       od;
       skip;
       d_step { copy_message(empty_message, message); check_invariant() }
     }
  :: d_step { settle_user() }; break
  od
}
