/* The properties, and the limits that they exclude. Each STRICT_ switch removes one limit. */

/* A copy of a sole node's disk takes over before a later checkpoint is published. */
#define copy_machine (copy_status == COPY_RESTORED -> 0 : COPY)
inline check_acquisition() {
#ifndef STRICT_UNPUBLISHED_CHECKPOINT
  is_excused = is_excused || copy_status >= COPY_STARTED && is_degraded(WITNESS) && get_primary(WITNESS) == 0 &&
    (get_instance(WITNESS, 0) & ~EARLIER_BOOT) == copy_machine && !machine[copy_machine].is_current && is_copy_of_sole_node && !checkpoint[WITNESS] && !has_published;
#endif
  skip
}

/* With the witness's state, all that remembers an unexposed copy may be lost. */
#ifdef STRICT_COPY_AND_WITNESS_LOSS
#define may_lose_writes false
#else
#define may_lose_writes has_lost_evidence
#endif

#ifdef FORCE
#define has_promotion (promotion_count > 0) /* INCONSISTENT then also marks an unfinished one */
#else
#define has_promotion false
#endif

#define one_writer (serves(0) + serves(1) + serves(COPY) <= 1)
#define is_listed_but_inconsistent(m) (!is_degraded(WITNESS) && is_witness_confirmed && get_instance(WITNESS, m) == (m) && machine[m].defect == INCONSISTENT)
#define serves_stale_data(m) (serves(m) && (!machine[m].is_current || machine[m].has_lost_cache))
#define is_in_sync (serves_mirrored(get_primary(WITNESS)) && is_link_up(0) && is_confirmed(0) && is_confirmed(1) && !is_degraded(WITNESS) && \
  machine[0].is_up_to_date && machine[1].is_up_to_date && !machine[0].pending && !machine[1].pending)
#define MAX_HEALING_SWAP_COUNT 5

#ifndef PROPERTY
#define PROPERTY 0
#endif
#define is_checked(number) (PROPERTY == 0 || PROPERTY == number)
/* Spin prints the expression of a failed assertion, so each has a name. */
hidden byte has_one_writer, acknowledged_writes_survive, recovers_without_operator, listed_nodes_are_consistent, discard_needs_rejoin;

proctype Monitor() provided (!is_excused) {
end:
  if
  :: d_step { is_checked(1) && !one_writer -> has_one_writer = 0; assert(has_one_writer) }
  :: d_step { is_checked(2) && !may_lose_writes && (serves_stale_data(0) || serves_stale_data(1) || serves_stale_data(COPY)) ->
       acknowledged_writes_survive = 0; assert(acknowledged_writes_survive) }
  :: is_checked(3) && is_healing && (timeout && !is_in_sync || healing_swap_count > MAX_HEALING_SWAP_COUNT) ->
       recovers_without_operator = 0; assert(recovers_without_operator)
  :: d_step { is_checked(4) && copy_status == NO_COPY && !has_promotion && (is_listed_but_inconsistent(0) || is_listed_but_inconsistent(1)) ->
       listed_nodes_are_consistent = 0; assert(listed_nodes_are_consistent) }
#ifdef FORCE
  :: d_step { is_checked(5) && is_link_up(0) && machine[0].is_mirroring && (machine[0].has_own_history || machine[1].has_own_history) ->
       discard_needs_rejoin = 0; assert(discard_needs_rejoin) }
#endif
  fi
}
