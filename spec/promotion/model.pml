/* A Spin model of forced promotions: internal/control/membership/promotion.go and history.go. ../README.md describes it.
 * Each NO_ switch removes one rule.
 *
 * Node 0 is the sole node of the first record, and node 1 is excluded. There is no time, so a wait for evidence
 * is a step that is enabled only once the evidence would have come, and a history is kept as the order of its events. */

#ifndef PROMOTION_COUNT
#define PROMOTION_COUNT 2
#endif
#define FORCED_STEP 4
/* Nodes that miss hellos can outrank each other in turn, so the terms need a bound. It allows one outranking after the last promotion. */
#define is_within_bound (maximum(term[0], term[1]) < (PROMOTION_COUNT + 2) * FORCED_STEP)
#define WITNESS 2
#define NOBODY 2
#define other(n) (1 - (n))
#define maximum(a, b) ((a) > (b) -> (a) : (b))

/* The records of the two nodes and the witness. A promotion is unwritten while term equals forced_term. */
byte term[3], forced_term[3];
bit primary[3];
bit is_running[2], is_diverged[2], is_contested[2], is_effective[2], has_lapsed[2], has_lease[2];
/* A node that reaches the witness renews its lease and reads. The link carries hellos. */
bit reaches_witness[2], is_link_up;
byte promotion_count;
/* The node has replaced a lease that was still valid. */
bit has_replaced_lease[2];
/* The node has restarted or paused under its unwritten promotion, and the peer has held the lease since. */
bit is_interrupted[2], has_missed_lease[2];

/* The histories. Each node has an index for its first promotion, and one for its latest. */
#define first(n) (2 * (n))
#define latest(n) (2 * (n) + 1)
bit has_promotion[2], is_in_period[2];
/* What the peer has done since that promotion. */
#define NOT_SERVED 0
#define RETURNED 1
#define SERVED_THROUGH 2
#define UNKNOWN 3
byte peer_service[4];
/* The promotion follows all of the peer's, and the promoted node has served for as long as the peer since. */
bit is_later[4], has_kept_serving[4];

/* For the properties: the node of the last command if its peer did not serve then, and whether all commands on a node were wrong in that. */
byte chosen = NOBODY;
bit is_mistaken[2];

#define is_own_unwritten(n) (primary[n] == (n) && term[n] == forced_term[n])
#define has_unwritten(n) (is_own_unwritten(n) && !is_contested[n])
#define serves(n) (is_running[n] && primary[n] == (n) && !is_diverged[n] && (has_unwritten(n) -> is_effective[n] : has_lease[n] && !has_replaced_lease[n]))
#define has_witness_record(n) (term[n] == term[WITNESS] && primary[n] == primary[WITNESS])
#define sees_renewals(n) (reaches_witness[n] && reaches_witness[other(n)] && has_lease[other(n)] && has_witness_record(other(n)))
#define hears_serving_peer(n) (is_link_up && serves(other(n)))

#ifdef NO_CHECK_OF_DOWNTIME
#define has_returned(index) (peer_service[index] != NOT_SERVED)
#else
#define has_returned(index) (peer_service[index] == RETURNED)
#endif
#ifdef NO_ORDER_OF_PROMOTIONS
#define is_latest(n, index) true
#else
#define is_latest(n, index) (is_later[index] || !has_promotion[other(n)])
#endif
#define is_valid(n, index) (is_latest(n, index) && (peer_service[index] == NOT_SERVED || has_returned(index) && has_kept_serving[index]))
#define has_served_through(n) (has_promotion[other(n)] && peer_service[first(other(n))] == SERVED_THROUGH && peer_service[latest(other(n))] == SERVED_THROUGH)
#ifdef NO_CHECK_OF_SERVICE
#define is_in_service(n) true
#else
#define is_in_service(n) (has_unwritten(n) -> !has_lapsed[n] : has_lease[n])
#endif
#define prevails(n) (!is_contested[n] && (has_promotion[n] -> is_in_service(n) && (is_valid(n, first(n)) || is_valid(n, latest(n))) : \
  !has_promotion[other(n)] || has_served_through(n) && is_in_period[n]))

#define is_known(n) (forced_term[other(n)] >= forced_term[n] && forced_term[other(n)] % 2 == forced_term[n] % 2)
#define conflicts(n) (is_own_unwritten(n) -> !is_known(n) && primary[other(n)] == other(n) : \
  forced_term[0] != forced_term[1] && has_promotion[0] && has_promotion[1])
#ifdef NO_ORDER_AT_HELLO
#define has_conflict false
#else
#define has_conflict (conflicts(0) || conflicts(1))
#endif

#ifndef PROPERTY
#define PROPERTY 0
#endif
#define is_checked(number) (PROPERTY == 0 || PROPERTY == number)
/* Spin prints the expression of a failed assertion, so each has a name. */
hidden byte second_writer_needs_partition, chosen_node_never_yields, writers_converge, sole_writes_are_not_disposable, mistaken_promotion_never_prevails,
  overridden_promotion_never_resumes, replaced_lease_expires_first, earlier_promotion_never_prevails,
  interrupted_promotion_misses_no_lease, clock_resumes_no_promotion;
#define check(number, name, condition) name = !is_checked(number) || (condition); assert(name)

inline force_term(n, above) { term[n] = maximum(term[n], above) + FORCED_STEP; term[n] = term[n] & ~1 | n; forced_term[n] = term[n] }

inline end_interruption(n) { is_interrupted[n] = 0; has_missed_lease[n] = 0 }
inline acquire_lease(n) { has_lease[n] = 1; has_missed_lease[other(n)] = is_interrupted[other(n)] }

inline forget_promotion(n) {
  end_interruption(n);
  has_promotion[n] = 0; is_mistaken[n] = 0; is_later[first(n)] = 0; is_later[latest(n)] = 0;
  peer_service[first(n)] = 0; peer_service[latest(n)] = 0; has_kept_serving[first(n)] = 0; has_kept_serving[latest(n)] = 0
}

inline observe_period(n, index) {
  peer_service[index] = (peer_service[index] == NOT_SERVED -> RETURNED : UNKNOWN);
  has_kept_serving[index] = has_kept_serving[index] && is_in_period[n]
}

inline begin_period(n) {
  if
  :: !is_in_period[n] ->
     is_in_period[n] = 1; has_kept_serving[first(n)] = 0; has_kept_serving[latest(n)] = 0;
     if :: has_promotion[other(n)] -> observe_period(other(n), first(other(n))); observe_period(other(n), latest(other(n))) :: else fi
  :: else
  fi
}

inline end_period(n) {
  is_in_period[n] = 0;
  if :: is_in_period[other(n)] -> has_kept_serving[first(n)] = 0; has_kept_serving[latest(n)] = 0 :: else fi
}

inline record_promotion(n, index) {
  peer_service[index] = (is_in_period[other(n)] -> SERVED_THROUGH : NOT_SERVED); is_later[index] = 1; has_kept_serving[index] = 1
}

inline stop_node(n) { has_lapsed[n] = 0; is_diverged[n] = 1; is_contested[n] = 1; is_effective[n] = 0; has_lease[n] = 0; has_replaced_lease[n] = 0; end_period(n) }
inline lose(n) {
  check(2, chosen_node_never_yields, chosen != n || is_contested[n]);
  check(8, earlier_promotion_never_prevails, !has_promotion[other(n)] || !is_later[latest(n)]);
  stop_node(n); forget_promotion(n)
}
inline resume(n) { end_interruption(n); if :: has_lapsed[n] -> has_lapsed[n] = 0; begin_period(n) :: else fi }
inline win(n) {
  check(5, mistaken_promotion_never_prevails, !is_mistaken[n]);
  check(10, clock_resumes_no_promotion, !has_lapsed[n] || chosen != other(n));
  resume(n)
}

inline adopt(n, r) {
  if
  :: term[r] > term[n] ->
     if
     :: forced_term[r] != forced_term[n] && primary[r] != n ->
#ifndef NO_CONTESTED_MARK
        is_contested[n] = is_contested[n] || primary[n] == n;
#endif
        check(4, sole_writes_are_not_disposable, primary[n] != n || is_contested[n]);
        has_lapsed[n] = 0; is_diverged[n] = 1; is_effective[n] = 0; has_replaced_lease[n] = 0; end_period(n); forget_promotion(n)
     :: else
     fi;
     term[n] = term[r]; forced_term[n] = forced_term[r]; primary[n] = primary[r]; has_lease[n] = 0
  :: else
  fi
}

inline write_record(n, above) {
  term[n] = maximum(term[n], above) + 1;
  term[WITNESS] = term[n]; forced_term[WITNESS] = forced_term[n]; primary[WITNESS] = n; end_interruption(n); acquire_lease(n)
}

/* The swap does not compare a valid lease. The node renews its own while it waits for that one to expire. */
inline write_promotion(n) {
  if :: term[n] <= term[WITNESS] -> force_term(n, term[WITNESS]) :: else fi;
  write_record(n, 0); begin_period(n); is_effective[n] = 0;
#ifndef NO_WAIT_FOR_REPLACED_LEASE
  has_replaced_lease[n] = has_lease[other(n)];
#endif
  check(7, replaced_lease_expires_first, !serves(n) || !has_lease[other(n)])
}

/* What node n does with its peer's hello. The peer may miss the one of n. */
#define must_stop(n) (!is_contested[n] && (has_conflict -> !prevails(n) : is_diverged[other(n)] && has_served_through(other(n))))
#define must_yield(n) (has_conflict && !prevails(n) && prevails(other(n)) && (has_promotion[n] || term[other(n)] > term[n]))
#define must_outrank(n) (has_conflict && prevails(n) && term[other(n)] >= term[n] && (has_unwritten(n) || reaches_witness[n] && has_witness_record(n) && has_lease[n]))
#define may_resume(n) ((has_lapsed[n] || is_interrupted[n]) && term[other(n)] <= term[n] && (!has_conflict || prevails(n)))
#define must_adopt(n) (!has_conflict && term[other(n)] > term[n])
#define has_unread_hello(n) (is_link_up && is_running[other(n)] && (must_stop(n) || must_yield(n)))

#define keeps_promotion(n) (is_own_unwritten(n) && has_promotion[n] && primary[WITNESS] != n && forced_term[WITNESS] != forced_term[n])
#define has_read_witness(n) (reaches_witness[n] && (term[WITNESS] <= term[n] || keeps_promotion(n)))

#ifdef NO_WATCH_OF_LEASE
#define is_peer_ruled_out(n) (!hears_serving_peer(n))
#else
#define is_peer_ruled_out(n) (!hears_serving_peer(n) && !sees_renewals(n))
#endif
#ifdef NO_WITNESS_AFTER_INTERRUPTION
#define may_have_missed_takeover(n) false
#else
#define may_have_missed_takeover(n) (is_interrupted[n] && !reaches_witness[n])
#endif
#ifdef NO_CHECK_OF_RIVAL_LEASE
#define sees_missed_lease(n) false
#else
#define sees_missed_lease(n) (has_missed_lease[n] && reaches_witness[n])
#endif
#define is_partitioned(n) (!is_link_up && (!reaches_witness[0] || !reaches_witness[1] || !has_witness_record(other(n)) || !has_lease[other(n)]))
#define check_start(n) check(1, second_writer_needs_partition, !serves(other(n)) || is_partitioned(n))

inline promote(n) {
  promotion_count++; begin_period(n); end_interruption(n);
  if
  :: !has_promotion[n] || is_contested[n] -> record_promotion(n, first(n)); is_mistaken[n] = 1
  :: else
  fi;
  record_promotion(n, latest(n)); has_promotion[n] = 1; is_later[first(other(n))] = 0; is_later[latest(other(n))] = 0;
  is_mistaken[n] = is_mistaken[n] && is_in_period[other(n)];
  chosen = (is_in_period[other(n)] -> NOBODY : n);
  force_term(n, 0);
  primary[n] = n; is_diverged[n] = 0; is_contested[n] = 0; is_effective[n] = 1; has_lapsed[n] = 0; has_lease[n] = 0; has_replaced_lease[n] = 0
}

bit is_healing;

proctype Node(byte self) provided (is_within_bound) {
end:
  do
  /* A restart that is shorter than the watch of a promotion keeps the period of service. So does a pause. */
  :: d_step { !is_healing && serves(self) -> is_effective[self] = 0; has_lease[self] = 0;
       if
       :: has_unwritten(self) ->
          is_interrupted[self] = 1; has_missed_lease[self] = has_lease[other(self)];
          has_kept_serving[first(self)] = has_kept_serving[first(self)] && peer_service[first(self)] == NOT_SERVED;
          has_kept_serving[latest(self)] = has_kept_serving[latest(self)] && peer_service[latest(self)] == NOT_SERVED
       :: else
       fi;
#ifdef NO_WATCH_AT_START
       if :: has_unwritten(self) -> is_effective[self] = 1; check_start(self) :: else fi;
#endif
       skip }
  :: d_step { !is_healing && is_running[self] -> is_running[self] = 0; is_effective[self] = 0; has_lease[self] = 0; end_period(self);
#ifndef NO_LAPSE
       has_lapsed[self] = has_unwritten(self);
#endif
       skip }
  :: d_step { !is_running[self] -> is_running[self] = 1 }
#ifdef CLOCK_JUMP
  /* The wall clock was set back during the outage, so the promotion seems to follow all that the peer has done. */
  :: d_step { !is_running[self] && has_promotion[self] && !is_in_period[other(self)] ->
       is_running[self] = 1; record_promotion(self, latest(self)); is_later[first(other(self))] = 0; is_later[latest(other(self))] = 0 }
#endif
  :: d_step { is_running[self] && has_unwritten(self) && !has_lapsed[self] && sees_missed_lease(self) -> has_lapsed[self] = 1; end_interruption(self); end_period(self); skip }
  :: d_step { !is_healing -> reaches_witness[self] = !reaches_witness[self] }
  :: d_step { has_lease[self] && (!reaches_witness[self] || !has_witness_record(self)) -> has_lease[self] = 0; end_period(self) }

  :: d_step { !is_healing && is_running[self] && !serves(self) && promotion_count < PROMOTION_COUNT && is_peer_ruled_out(self) &&
       (!reaches_witness[self] || has_read_witness(self)) -> promote(self); check_start(self) }
  :: d_step { !is_healing && serves(self) && promotion_count < PROMOTION_COUNT && (!reaches_witness[self] || has_read_witness(self)) -> promote(self) }
  :: d_step { is_running[self] && has_unwritten(self) && !is_effective[self] && !has_lapsed[self] && !has_unread_hello(self) && !hears_serving_peer(self) &&
       !sees_renewals(self) && (!reaches_witness[self] || has_read_witness(self)) && !may_have_missed_takeover(self) && !sees_missed_lease(self) ->
       check(9, interrupted_promotion_misses_no_lease, !has_missed_lease[self]); end_interruption(self);
       check(6, overridden_promotion_never_resumes, chosen != other(self) || !has_promotion[other(self)]);
       is_effective[self] = 1; begin_period(self); check_start(self) }

  :: d_step { is_running[0] && is_running[1] && is_link_up && (must_stop(self) || must_yield(self) || must_outrank(self) || may_resume(self) || must_adopt(self)) ->
       if
       :: must_yield(self) -> lose(self); adopt(self, other(self))
       :: must_stop(self) -> stop_node(self)
       :: must_outrank(self) -> win(self); if :: has_unwritten(self) -> force_term(self, term[other(self)]) :: else -> write_record(self, term[other(self)]) fi
       :: may_resume(self) -> if :: has_conflict -> win(self) :: else -> resume(self) fi
       :: else -> check(2, chosen_node_never_yields, chosen != self || is_contested[self] || term[WITNESS] == term[other(self)]); adopt(self, other(self))
       fi;
       skip }

  :: d_step { is_running[self] && reaches_witness[self] && !keeps_promotion(self) && term[WITNESS] > term[self] -> adopt(self, WITNESS); skip }
  :: d_step { is_running[self] && has_unwritten(self) && has_read_witness(self) && sees_renewals(self) && prevails(self) -> win(self); write_promotion(self) }
#ifndef NO_STOP_AT_RENEWAL
  :: d_step { is_running[self] && has_unwritten(self) && has_read_witness(self) && sees_renewals(self) && !prevails(self) ->
       if :: prevails(other(self)) -> lose(self) :: else -> stop_node(self) fi; skip }
#endif
  :: d_step { serves(self) && has_unwritten(self) && has_read_witness(self) && !has_lease[other(self)] -> write_promotion(self) }
  :: d_step { is_running[self] && reaches_witness[self] && has_witness_record(self) && primary[self] == self && !is_diverged[self] && !has_lease[self] ->
       acquire_lease(self); begin_period(self); skip }
  :: d_step { has_replaced_lease[self] && !has_lease[other(self)] -> has_replaced_lease[self] = 0 }
  od
}

init {
  atomic {
    term[0] = 1; term[1] = 1; term[WITNESS] = 1;
    run Node(0); run Node(1)
  };
end:
  do
  :: d_step { !is_healing -> is_link_up = !is_link_up }
  /* The faults end, but only one of the two paths between the nodes need work. */
  :: d_step { !is_healing && (is_link_up || reaches_witness[0] && reaches_witness[1]) -> is_healing = 1 }
  :: is_healing && timeout -> check(3, writers_converge, !is_within_bound || !serves(0) || !serves(1)); break
  od
}
