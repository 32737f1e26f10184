/* The properties, and the limits that they exclude. Each STRICT_ switch removes one limit. */

/* A sole primary mirrors to its peer without the witness, at which a clone has replaced it. */
inline check_replaced_primary(m) {
#ifndef STRICT_MIRRORING_WITHOUT_LEASE
  is_excused = is_excused || serves_mirrored(m) && is_degraded(m) && !machine[m].has_lease &&
    term[WITNESS] > term[m] && copy_status == COPY_STARTED && get_instance(WITNESS, 0) != m;
#endif
  skip
}

/* A copy of a sole node's disk takes over before a later checkpoint is published. */
#define copy_machine (copy_status == COPY_RESTORED -> 0 : COPY)
inline check_acquisition() {
#ifndef STRICT_UNPUBLISHED_CHECKPOINT
  is_excused = is_excused || copy_status >= COPY_STARTED && is_degraded(WITNESS) && get_primary(WITNESS) == 0 &&
    (get_instance(WITNESS, 0) & ~EARLIER_BOOT) == copy_machine && !machine[copy_machine].is_current && is_copy_of_sole_node && !checkpoint[WITNESS];
#endif
  check_replaced_primary(0); check_replaced_primary(COPY)
}

#define one_writer (serves(0) + serves(1) + serves(COPY) <= 1)
#define serves_stale_data(m) (serves(m) && (!machine[m].is_current || machine[m].has_lost_cache))
#define is_in_sync (serves_mirrored(get_primary(WITNESS)) && is_link_up(0) && is_confirmed(0) && is_confirmed(1) && !is_degraded(WITNESS) && \
  machine[0].is_up_to_date && machine[1].is_up_to_date && !machine[0].pending && !machine[1].pending)
#define MAX_HEALING_SWAP_COUNT 5

#ifndef PROPERTY
#define PROPERTY 0
#endif
#define is_checked(number) (PROPERTY == 0 || PROPERTY == number)
/* Spin prints the expression of a failed assertion, so each has a name. */
hidden byte has_one_writer, acknowledged_writes_survive, recovers_without_operator;

proctype Monitor() provided (!is_excused) {
end:
  if
  :: d_step { is_checked(1) && !one_writer -> has_one_writer = 0; assert(has_one_writer) }
  :: d_step { is_checked(2) && (serves_stale_data(0) || serves_stale_data(1) || serves_stale_data(COPY)) ->
       acknowledged_writes_survive = 0; assert(acknowledged_writes_survive) }
  :: is_checked(3) && is_healing && (timeout && !is_in_sync || healing_swap_count > MAX_HEALING_SWAP_COUNT) ->
       recovers_without_operator = 0; assert(recovers_without_operator)
  fi
}
