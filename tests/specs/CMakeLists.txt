# Checks specs/<model>.pml within BOUNDS, then once per WEAKENED rule, where it must fail.
function(skylease_add_model_test name model)
  cmake_parse_arguments(PARSE_ARGV 2 argument "" "" "BOUNDS;WEAKENED")
  set(command ${PROJECT_SOURCE_DIR}/specs/verify ${model} ${argument_BOUNDS})
  add_test(NAME specs.${name} COMMAND ${command})
  foreach(rule IN LISTS argument_WEAKENED)
    string(TOLOWER ${rule} suffix)
    add_test(NAME specs.${name}.${suffix} COMMAND ${command} WEAKEN_${rule})
  endforeach()
endfunction()

skylease_add_model_test(recovery_of_two_terms recovery BOUNDS MAX_TERM=2)
skylease_add_model_test(recovery_of_three_terms recovery BOUNDS CAMPAIGNING=2
  WEAKENED VOTE_AFTER_RESTART MAJORITY_COMPARES_LOGS RESUME_AFTER_COMPARISON)
skylease_add_model_test(recovery_of_five_members recovery
  BOUNDS MEMBERS=5 MAX_TERM=2 CRASHING=4 CAMPAIGNING=2
  WEAKENED HEARTBEATS_REPLACE_BARRIER)
skylease_add_model_test(replacement recovery
  BOUNDS REPLACEMENT MEMBERS=4 MAX_TERM=2 MAX_INDEX=3 CRASHING=0
  WEAKENED NO_JOINT_PHASE JOINT_SLOT_NEEDS_ONE)
skylease_add_model_test(replacement_with_crashes recovery
  BOUNDS REPLACEMENT MEMBERS=4 MAX_TERM=2 MAX_INDEX=3 CRASHING=8 CAMPAIGNING=2)
skylease_add_model_test(split split
  WEAKENED TERMINAL_REBINDS_AT_SPLIT RELEASE_DURING_TRANSFER NO_SWEEP_OF_LATE_USERS
    DEPART_BEFORE_RECEIPT NO_VERSION_CHECK)
skylease_add_model_test(leases leases
  WEAKENED NO_REUSE_WAIT NO_RESTART_SILENCE SILENCE_IGNORES_CLOCK_ERROR SILENCE_IGNORES_LAG
    RENEW_ANY_INCARNATION)
skylease_add_model_test(shortened_leases leases BOUNDS UNSHORTENED_LEAD=0
  WEAKENED NO_SHORTENED_RENEWAL)
skylease_add_model_test(leases_of_one_epoch leases BOUNDS UNSHORTENED_LEAD=0 GRANT_EPOCHS=1
  WEAKENED SILENCE_IGNORES_CLOCK_ERROR)
skylease_add_model_test(fencing fencing
  WEAKENED NO_TERM_CHECK NO_INCARNATION_CHECK CONFIRM_BEFORE_INCARNATION NO_RESTAMP)
skylease_add_model_test(floors_with_delayed_claims floors BOUNDS PLANNED_USERS=2 DELAYED_USERS=2
  WEAKENED NO_CLAIM_COUNTER RELEASE_KEEPS_COUNTER REPEATED_ROW_IS_REQUEST)
skylease_add_model_test(floors_with_long_grants floors BOUNDS PLANNED_USERS=3 GRANT_EPOCHS=3
  WEAKENED PLAN_CHANGES_CONFIRMED_FLOOR NO_QUARANTINE PREEMPT_ANNOUNCED_UNITS NO_CONTENTION
    OFFER_OUTRANKS_CLAIM)
skylease_add_model_test(floors_of_three_users floors BOUNDS USERS=3 PLANNED_USERS=4
  WEAKENED ONLY_PREEMPTING_CLAIMS_CUT)
