/* Holds: the registry is the only authority for the capacity of minimums. One user, two regions.
 * See journal/holds.md.
 *
 * Each step is a commit. A call or a verdict can be lost, and one can be held and delivered later,
 * repeatedly. Requests reach only the region that holds the user, as in customers.pml.
 *
 * 1. The registry charges at least the user's admitted rate. After its own `recover` it may first
 *    read the ledgers, and admits nothing meanwhile. After a region's, it may await its next call.
 * 2. From every state, once transfers end and messages arrive, it charges exactly that rate, in
 *    the user's tile. */

#ifndef MAX_SEQUENCE
#define MAX_SEQUENCE 2
#endif
#ifndef MAX_TRANSFERS
#define MAX_TRANSFERS 0
#endif
#ifndef MAX_CALLS
#define MAX_CALLS 4
#endif
/* Of sessions that end, by a failover of the region or a failed call. */
#ifndef MAX_SESSION_ENDS
#define MAX_SESSION_ENDS 1
#endif
/* Failovers and recoveries. */
#ifndef MAX_REGISTRY_TERM
#define MAX_REGISTRY_TERM 0
#endif
#ifndef MAX_MOVES
#define MAX_MOVES 0
#endif
/* Needs MAX_TRANSFERS=0, because the model lacks the repair of a user that two ledgers serve. */
#ifndef MAX_REGION_RECOVERIES
#define MAX_REGION_RECOVERIES 0
#endif
#define REGIONS 2
#define MAX_RATE 2
#define MAX(first, second) ((first) > (second) -> (first) : (second))

mtype = { admitted, transferring, transferred, sent, held, report, request, verdict };

/* A released or refused user is `admitted` with rate 0. */
typedef Entry { mtype state = admitted; byte sequence, transfer_count, rate, tile }

/* A region's leader. `request_state` is 0, `sent` or `held`. */
typedef Client {
  byte session = 1, registry_term, next_number;
  mtype request_state;
  byte request_number, request_sequence, request_rate;
  byte inquired_version;
  byte deposed_rate /* What an earlier leader, which still runs, has applied. */
}

/* The registry's side of a session. */
typedef Session { byte id, next_number; bool has_read_ledger }

/* With one user, each call states the whole ledger. */
typedef Message {
  mtype kind;
  byte region, session, registry_term, number, request_rate, inquired_version;
  Entry entry
}

/* The last request. Rate 0 is a release. */
byte sequence, requested_rate, home_region;

Entry ledger[REGIONS];
Client clients[REGIONS];

Entry charges[REGIONS];
Session sessions[REGIONS];
byte registry_term;
bool is_complete = true;

Message held_message, empty_message;
byte transfer_count, call_count, session_end_count, move_count, region_recovery_count;

/* The copy of the ledger that a region's `recover` returns to. */
Entry backup;
bool is_recovery_unreported;

/* Scratch variables, 0 between steps. */
Message message;
byte r, round;

#define HOME ledger[home_region]
#define CLIENT clients[message.region]
#define SESSION sessions[message.region]
#define CHARGE charges[message.region]
#define OTHER_CHARGE charges[1 - message.region]
#define VERSION(entry) (entry.sequence * 16 + entry.transfer_count)
#define CHARGED_RATE MAX(charges[0].rate, charges[1].rate)
#define IS_DEPARTURE(entry) (entry.state == transferred && entry.rate > 0)

inline copy_entry(source, target) {
  target.state = source.state;
  target.sequence = source.sequence;
  target.transfer_count = source.transfer_count;
  target.rate = source.rate;
  target.tile = source.tile
}

inline copy_message(source, target) {
  target.kind = source.kind;
  target.region = source.region;
  target.session = source.session;
  target.registry_term = source.registry_term;
  target.number = source.number;
  target.request_rate = source.request_rate;
  target.inquired_version = source.inquired_version;
  copy_entry(source.entry, target.entry)
}

/* ---- The registry ---- */

#ifdef WEAKEN_UNORDERED_CALLS
#define IS_NEXT_NUMBER true
#else
#define IS_NEXT_NUMBER (message.number == SESSION.next_number)
#endif
#ifdef WEAKEN_CALL_OF_ENDED_SESSION
#define IS_OF_SESSION true
#else
#define IS_OF_SESSION (message.session == SESSION.id && message.registry_term == registry_term)
#endif

inline apply_charge() {
  if
  /* A ledger keeps its departures for ever, so one counts only if the user is charged already. */
  :: IS_DEPARTURE(message.entry) && CHARGE.rate == 0 &&
#ifndef WEAKEN_READING_OMITS_DEPARTURES
     is_complete &&
#endif
     !(OTHER_CHARGE.state != admitted && VERSION(OTHER_CHARGE) < VERSION(message.entry))
#ifdef WEAKEN_DEPARTURE_ENDS_CHARGE
  :: IS_DEPARTURE(message.entry) -> copy_entry(empty_message.entry, CHARGE)
#endif
  :: message.entry.rate == 0 -> copy_entry(empty_message.entry, CHARGE)
#ifdef WEAKEN_CHARGE_NEEDS_NEW_VERSION
  /* A move keeps the version, and `recover` lowers it. */
  :: CHARGE.rate > 0 && VERSION(message.entry) <= VERSION(CHARGE)
#endif
  :: else -> copy_entry(message.entry, CHARGE)
  fi;
  if
  :: IS_DEPARTURE(OTHER_CHARGE) && VERSION(OTHER_CHARGE) == message.inquired_version ->
    copy_entry(empty_message.entry, OTHER_CHARGE)
  :: else
  fi
}

/* Replaces `message` with a verdict, or with nothing. */
inline handle_call() {
  if
  :: IS_OF_SESSION && IS_NEXT_NUMBER ->
    SESSION.next_number = message.number + 1;
    apply_charge();
    SESSION.has_read_ledger = true;
    is_recovery_unreported = is_recovery_unreported && message.region != home_region;
#ifdef WEAKEN_ADMIT_BEFORE_READING
    is_complete = true;
#endif
    is_complete = is_complete || (sessions[0].has_read_ledger && sessions[1].has_read_ledger);
    if
    :: message.kind == request && is_complete ->
      CHARGE.state = admitted;
      CHARGE.rate = MAX(CHARGE.rate, message.request_rate);
      message.kind = verdict
    :: else -> message.kind = 0
    fi
  :: else -> message.kind = 0
  fi
}

inline start_registry_term() {
  registry_term++;
  for (r : 0 .. REGIONS - 1) {
    sessions[r].id = 0;
    sessions[r].next_number = 0;
    sessions[r].has_read_ledger = false
  }
  r = 0
}

/* ---- The regions ---- */

inline end_request(client) {
  client.request_state = 0;
  client.request_number = 0;
  client.request_sequence = 0;
  client.request_rate = 0
}

/* Call 0, and the confirmation that follows it. A hold in use outlives its session. */
inline open_session(sender) {
  clients[sender].session++;
  clients[sender].registry_term = registry_term;
  clients[sender].next_number = 0;
  clients[sender].inquired_version = 0;
  sessions[sender].id = clients[sender].session;
  sessions[sender].next_number = 0;
  if
  :: clients[sender].request_state == sent -> end_request(clients[sender])
  :: else
  fi
}

inline make_report(sender) {
  message.kind = report;
  message.region = sender;
  message.session = CLIENT.session;
  message.registry_term = CLIENT.registry_term;
  message.number = CLIENT.next_number;
  message.inquired_version = CLIENT.inquired_version;
  CLIENT.next_number++;
  CLIENT.inquired_version = 0;
  copy_entry(ledger[sender], message.entry);
#ifndef WEAKEN_REPORT_OMITS_HOLD
  message.entry.rate = MAX(message.entry.rate, CLIENT.request_rate)
#endif
}

#ifdef WEAKEN_VERDICT_OF_EARLIER_REQUEST
#define IS_OF_REQUEST true
#else
#define IS_OF_REQUEST (message.session == CLIENT.session && message.number == CLIENT.request_number)
#endif

inline handle_verdict() {
  CLIENT.request_state = (CLIENT.request_state == sent && IS_OF_REQUEST -> held
                                                                         : CLIENT.request_state);
  message.kind = 0
}

inline continue_transfer(source) {
  if
  :: VERSION(ledger[1 - source]) < VERSION(ledger[source]) ->
    home_region = 1 - source;
    copy_entry(ledger[source], HOME);
    HOME.state = admitted
  :: else -> ledger[source].state = transferred
  fi
}

inline deliver_message() {
  if
  :: message.kind == verdict -> handle_verdict()
  :: else -> handle_call()
  fi
}

/* ---- The properties ---- */

inline settle_user() {
  do
  :: ledger[0].state == transferring -> continue_transfer(0)
  :: ledger[1].state == transferring -> continue_transfer(1)
  :: else -> break
  od;
  for (r : 0 .. REGIONS - 1) { end_request(clients[r]); open_session(r) }
  for (round : 0 .. 2) {
    for (r : 0 .. REGIONS - 1) {
      clients[r].inquired_version = (IS_DEPARTURE(charges[1 - r]) -> VERSION(charges[1 - r]) : 0);
      make_report(r);
      handle_call()
    }
  }
  assert(is_complete && charges[home_region].rate == HOME.rate);
  assert(HOME.rate == 0 || charges[home_region].tile == HOME.tile);
  assert(charges[1 - home_region].rate == 0)
}

/* ---- The steps ---- */

#define HOME_CLIENT clients[home_region]
#define CAN_DECIDE (HOME.state == admitted && sequence > HOME.sequence)

inline run_user() {
  if
  :: sequence < MAX_SEQUENCE -> sequence++; select (requested_rate : 0 .. MAX_RATE)
  :: CAN_DECIDE && requested_rate > HOME.rate && !HOME_CLIENT.request_state &&
     call_count < MAX_CALLS ->
    call_count++;
    make_report(home_region);
    message.kind = request;
    message.request_rate = requested_rate;
    CLIENT.request_state = sent;
    CLIENT.request_number = message.number;
    CLIENT.request_sequence = sequence;
    CLIENT.request_rate = requested_rate
  :: HOME_CLIENT.request_state == held ->
    HOME.sequence = HOME_CLIENT.request_sequence;
    HOME.rate = HOME_CLIENT.request_rate;
    end_request(HOME_CLIENT)
  /* A timeout, a later request, or a failed reservation. */
  :: HOME_CLIENT.request_state -> end_request(HOME_CLIENT)
  /* A release, a reduction, or a refusal. */
  :: CAN_DECIDE && !HOME_CLIENT.request_state ->
    HOME.sequence = sequence;
    HOME.rate = (requested_rate < HOME.rate -> requested_rate : HOME.rate)
#ifdef WEAKEN_INCREASE_WITHOUT_HOLD
  :: CAN_DECIDE && HOME.rate > 0 -> HOME.sequence = sequence; HOME.rate = requested_rate
#endif
  :: HOME.state == admitted && HOME.rate > 0 && !HOME_CLIENT.request_state &&
     transfer_count < MAX_TRANSFERS ->
    transfer_count++;
    HOME.transfer_count = transfer_count;
    HOME.state = transferring
  :: HOME.state == admitted && HOME.rate > 0 && move_count < MAX_MOVES ->
    move_count++;
    HOME.tile++;
    end_request(HOME_CLIENT)
  :: region_recovery_count < MAX_REGION_RECOVERIES -> d_step { copy_entry(HOME, backup) }
  :: region_recovery_count < MAX_REGION_RECOVERIES ->
    d_step {
      region_recovery_count++;
      copy_entry(backup, HOME);
      is_recovery_unreported = true;
#ifndef WEAKEN_RECOVERY_KEEPS_SESSION
      end_request(HOME_CLIENT);
      open_session(home_region)
#endif
    }
  :: registry_term < MAX_REGISTRY_TERM -> d_step { start_registry_term() }
  :: registry_term < MAX_REGISTRY_TERM ->
    d_step {
      start_registry_term();
      is_complete = false;
      copy_entry(empty_message.entry, charges[0]);
      copy_entry(empty_message.entry, charges[1])
    }
  fi
}

inline run_region() {
  select (r : 0 .. REGIONS - 1);
  if
  :: clients[r].request_state != sent && call_count < MAX_CALLS -> call_count++; make_report(r)
  :: IS_DEPARTURE(charges[1 - r]) && clients[r].registry_term == registry_term ->
    clients[r].inquired_version = VERSION(charges[1 - r])
  :: ledger[r].state == transferring -> continue_transfer(r)
  :: clients[r].registry_term < registry_term -> open_session(r)
  :: session_end_count < MAX_SESSION_ENDS ->
    session_end_count++;
    if
    :: skip
    /* A failover. The new leader has applied all earlier terms. */
    :: end_request(clients[r]);
#ifdef WEAKEN_NO_CONFIRMATION
       clients[r].deposed_rate = ledger[r].rate + 1
#endif
    fi;
    open_session(r)
  :: skip
  /* A new leader of the registry does not know the region's term. */
  :: clients[r].deposed_rate > 0 && sessions[r].id == 0 ->
    charges[r].rate = clients[r].deposed_rate - 1
#ifdef WEAKEN_HOLD_TIMEOUT
  :: charges[r].rate > ledger[r].rate -> charges[r].rate = ledger[r].rate
#endif
  fi;
  r = 0
}

init {
  sessions[0].id = 1;
  sessions[1].id = 1;
  do
  :: atomic {
       if
       :: run_user()
       :: run_region()
       :: copy_message(held_message, message)
       fi;
       do
       :: break
       :: message.kind != 0 -> copy_message(message, held_message); break
       :: d_step { message.kind != 0 -> deliver_message() }
       od;
       skip;
       d_step {
         copy_message(empty_message, message);
         assert(!is_complete || is_recovery_unreported || CHARGED_RATE >= HOME.rate)
       }
     }
  :: d_step { settle_user() }; break
  od
}
