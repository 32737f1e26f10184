/* A Spin model of forced promotions that no witness holds: internal/membership/promotion.go. ../README.md describes it.
 * Each NO_ switch removes one rule.
 *
 * Node 0 is the sole node of the first record, and node 1 is excluded. There is no time, so a wait for evidence
 * is a step that is enabled only once the evidence would have come. */

#ifndef PROMOTION_COUNT
#define PROMOTION_COUNT 2
#endif
#define FORCED_STEP 4
/* Nodes that miss hellos can outrank each other in turn, so the terms need a bound. It allows one outranking after the last promotion. */
#define is_within_bound (maximum(term[0], term[1]) < (PROMOTION_COUNT + 2) * FORCED_STEP)
#define WITNESS 2
#define other(n) (1 - (n))
#define maximum(a, b) ((a) > (b) -> (a) : (b))

/* The records of the two nodes and the witness. A promotion is unwritten while term equals forced_term. */
byte term[3], forced_term[3];
bit primary[3];
byte peer_forced_term[2];
bit is_running[2], is_diverged[2], is_contested[2], is_effective[2], has_lease[2];
/* A node that reaches the witness renews its lease and reads. The link carries hellos. */
bit reaches_witness[2], is_link_up;
byte promotion_count;
/* The node's promotion took effect before its peer's process first served. The code derives that from two ages. */
bit has_served[2], is_earlier[2];
/* The node has replaced a lease that was still valid. */
bit has_replaced_lease[2];
/* History: `promote --force` has succeeded on the node. */
bit is_chosen[2];

#define is_own_unwritten(n) (primary[n] == (n) && term[n] == forced_term[n])
#define has_unwritten(n) (is_own_unwritten(n) && !is_contested[n])
#define has_withdrawn(n) (is_own_unwritten(n) && is_contested[n])
#define has_promotion(n) (primary[n] == (n) && forced_term[n] && !is_contested[n])
#define overrides(n) (has_promotion(n) && peer_forced_term[n] >= forced_term[other(n)])
#define serves(n) (is_running[n] && primary[n] == (n) && !is_diverged[n] && (has_unwritten(n) -> is_effective[n] : has_lease[n]))
#define has_witness_record(n) (term[n] == term[WITNESS] && primary[n] == primary[WITNESS])
#define sees_renewals(n) (reaches_witness[n] && reaches_witness[other(n)] && has_lease[other(n)] && has_witness_record(other(n)))
#define hears_serving_peer(n) (is_link_up && serves(other(n)))

#define has_rival(n) (has_promotion(n) && has_unwritten(other(n)) || \
  has_unwritten(n) && (has_promotion(other(n)) || is_contested[other(n)] && primary[other(n)] == other(n)))
#ifdef NO_WAIT_FOR_OPERATOR
#define is_unordered(n) false
#else
#define is_unordered(n) (!serves(n) && has_rival(n) && !overrides(n) && !overrides(other(n)))
#endif
#define has_later_promotion(n) (has_unwritten(n) || has_promotion(n) && (!overrides(other(n)) || overrides(n)))
#ifdef NO_PRECEDENCE
#define precedes(n) false
#else
#define precedes(n) is_earlier[n]
#endif
#define must_withdraw(n) (serves(other(n)) -> has_unwritten(n) && (!serves(n) || !has_unwritten(other(n))) && \
  (!precedes(n) || has_later_promotion(other(n))) : is_unordered(n))
#ifdef NO_ORDER_AT_HELLO
#define has_conflict false
#else
#define has_conflict (forced_term[0] != forced_term[1] && (is_own_unwritten(0) || is_own_unwritten(1)))
#endif

#ifndef PROPERTY
#define PROPERTY 0
#endif
#define is_checked(number) (PROPERTY == 0 || PROPERTY == number)
/* Spin prints the expression of a failed assertion, so each has a name. */
hidden byte second_writer_needs_partition, serving_node_prevails, writers_converge, promoted_writes_are_not_disposable, unordered_promotions_wait,
  promotion_outlasts_returning_peer, replaced_lease_expires_first, repetition_keeps_precedence;
#define check(number, name, condition) name = !is_checked(number) || (condition); assert(name)

#define note_promotion(n, r) peer_forced_term[n] = maximum(peer_forced_term[n], (primary[r] != n -> forced_term[r] : 0))
inline force_term(n, above) { term[n] = maximum(term[n], above) + FORCED_STEP; term[n] = term[n] & ~1 | n; forced_term[n] = term[n] }
inline take_effect(n) { is_effective[n] = 1; has_served[n] = 1; is_earlier[n] = !has_served[other(n)]; is_earlier[other(n)] = 0 }
inline withdraw(n, r) {
  check(6, promotion_outlasts_returning_peer, !is_earlier[n] || !serves(n) || !serves(other(n)) || forced_term[other(n)] || term[WITNESS] > term[n]);
  is_diverged[n] = 1; is_contested[n] = 1; has_lease[n] = 0; note_promotion(n, r); is_earlier[n] = 0
}

inline adopt(n, r) {
  if
  :: term[r] > term[n] ->
     if
     :: forced_term[r] != forced_term[n] && primary[r] != n ->
#ifndef NO_CONTESTED_MARK
        is_contested[n] = is_contested[n] || has_promotion(n) || serves(n);
#endif
        check(4, promoted_writes_are_not_disposable, !has_promotion(n) && (!is_chosen[n] || is_contested[n]));
        is_diverged[n] = 1
     :: else
     fi;
     term[n] = term[r]; forced_term[n] = forced_term[r]; primary[n] = primary[r]; has_lease[n] = 0
  :: else
  fi
}

inline write_record(n, above) {
  term[n] = maximum(term[n], above) + 1;
  term[WITNESS] = term[n]; forced_term[WITNESS] = forced_term[n]; primary[WITNESS] = n; has_lease[n] = 1; is_earlier[n] = 0
}

inline write_promotion(n) {
  write_record(n, 0);
#ifndef NO_WAIT_FOR_REPLACED_LEASE
  has_replaced_lease[n] = has_lease[other(n)]; has_lease[n] = !has_replaced_lease[n];
#endif
  check(7, replaced_lease_expires_first, !serves(n) || !has_lease[other(n)])
}

/* Node n acts on its peer's hello. The peer may miss the one of n. */
hidden byte was_only_server, was_unordered, was_earlier;
inline receive_hello(n) {
  was_only_server = serves(n) && !serves(other(n)) && has_unwritten(other(n)) && !overrides(other(n));
  was_unordered = !serves(0) && !serves(1) && has_unwritten(0) && has_unwritten(1) && !overrides(0) && !overrides(1);
  if
  :: has_conflict ->
     if
     :: must_withdraw(n) -> withdraw(n, other(n))
     :: else ->
        if
        :: term[other(n)] < term[n] -> if :: serves(n) -> note_promotion(n, other(n)) :: else fi
        :: else ->
           if
           :: must_withdraw(other(n)) || has_withdrawn(other(n)) ||
              has_unwritten(n) && serves(n) && !serves(other(n)) && primary[other(n)] == other(n) && !overrides(other(n)) ->
              if
              :: has_unwritten(n) -> note_promotion(n, other(n)); force_term(n, term[other(n)])
              :: serves(n) && !has_unwritten(n) && reaches_witness[n] && has_witness_record(n) -> write_record(n, term[other(n)])
              :: else
              fi
           :: else -> adopt(n, other(n))
           fi
        fi
     fi
  :: else -> adopt(n, other(n))
  fi;
  check(2, serving_node_prevails, !was_only_server || serves(n));
  check(5, unordered_promotions_wait, !was_unordered || is_contested[n] && primary[n] == n)
}

#define is_rival_at_witness(n) (has_unwritten(n) && primary[WITNESS] != n && forced_term[WITNESS] != forced_term[n] && \
  (term[WITNESS] > term[n] || forced_term[WITNESS] > peer_forced_term[n]))
#define has_read_witness(n) (reaches_witness[n] && term[WITNESS] <= term[n] && !is_rival_at_witness(n))
/* A hello that node n has yet to act on: it would end its promotion. */
#define has_unread_hello(n) (is_link_up && is_running[other(n)] && has_conflict && must_withdraw(n))

#ifdef NO_WATCH_OF_LEASE
#define is_peer_ruled_out(n) (!hears_serving_peer(n))
#else
#define is_peer_ruled_out(n) (!hears_serving_peer(n) && !sees_renewals(n))
#endif
#define is_partitioned(n) (!is_link_up && (!reaches_witness[0] || !reaches_witness[1] || !has_witness_record(other(n)) || !has_lease[other(n)]))
#define check_start(n) check(1, second_writer_needs_partition, !serves(other(n)) || is_partitioned(n))

bit is_healing;

proctype Node(byte self) provided (is_within_bound) {
end:
  do
  :: d_step { !is_healing && is_running[self] -> is_running[self] = 0; is_effective[self] = 0; has_lease[self] = 0;
       has_served[self] = 0; is_earlier[self] = 0; is_earlier[other(self)] = has_unwritten(other(self)) && is_effective[other(self)] }
  /* A restart of the lease holder that is shorter than the watch of a promotion keeps has_served. */
  :: d_step { !is_healing && has_lease[self] -> is_effective[self] = 0; has_lease[self] = 0 }
  :: d_step { !is_running[self] -> is_running[self] = 1;
#ifdef NO_WATCH_AT_START
       if :: has_unwritten(self) -> take_effect(self); check_start(self) :: else fi;
#endif
       skip }
  :: d_step { !is_healing -> reaches_witness[self] = !reaches_witness[self] }
  :: d_step { has_lease[self] && (!reaches_witness[self] || !has_witness_record(self)) -> has_lease[self] = 0 }

  :: d_step { !is_healing && is_running[self] && !serves(self) && promotion_count < PROMOTION_COUNT && is_peer_ruled_out(self) &&
       (!reaches_witness[self] || has_read_witness(self)) ->
       promotion_count++; note_promotion(self, self);
       if :: reaches_witness[self] -> note_promotion(self, WITNESS) :: else fi;
       force_term(self, peer_forced_term[self]);
       primary[self] = self; is_diverged[self] = 0; is_contested[self] = 0; take_effect(self); has_lease[self] = 0; is_chosen[self] = 1; check_start(self) }
  :: d_step { !is_healing && serves(self) && promotion_count < PROMOTION_COUNT && (!reaches_witness[self] || has_read_witness(self)) ->
       promotion_count++; is_chosen[self] = 1;
#ifndef NO_PROMOTION_OF_SERVER
       was_earlier = has_unwritten(self) && is_earlier[self];
       force_term(self, peer_forced_term[self]); take_effect(self); has_lease[self] = 0;
#ifndef NO_PRECEDENCE_AFTER_REPETITION
       is_earlier[self] = is_earlier[self] || was_earlier;
#endif
       check(8, repetition_keeps_precedence, !was_earlier || is_earlier[self]);
#endif
       skip }
  :: d_step { is_running[self] && has_unwritten(self) && !is_effective[self] && !has_unread_hello(self) && !hears_serving_peer(self) && !sees_renewals(self) &&
       (!reaches_witness[self] || has_read_witness(self)) -> take_effect(self); check_start(self) }

  :: d_step { is_running[0] && is_running[1] && is_link_up && (term[other(self)] > term[self] && !has_withdrawn(other(self)) || has_unread_hello(self) ||
       term[other(self)] >= term[self] && has_conflict && serves(self) && (has_unwritten(self) || reaches_witness[self] && has_witness_record(self)) && !serves(other(self)) && !is_healing) -> receive_hello(self) }

  :: d_step { is_running[self] && reaches_witness[self] && is_rival_at_witness(self) ->
       if
       :: serves(self) && forced_term[WITNESS] > peer_forced_term[self] ->
          is_earlier[self] = !has_served[other(self)]; note_promotion(self, WITNESS); if :: term[self] <= term[WITNESS] -> force_term(self, term[WITNESS]) :: else fi
       :: else -> withdraw(self, WITNESS)
       fi;
       skip }
  :: d_step { is_running[self] && reaches_witness[self] && !is_rival_at_witness(self) && term[WITNESS] > term[self] -> adopt(self, WITNESS); skip }
#ifndef NO_WITHDRAWAL_AT_RENEWAL
  :: d_step { is_running[self] && has_unwritten(self) && has_read_witness(self) && sees_renewals(self) && !precedes(self) -> withdraw(self, WITNESS) }
#endif
  /* The swap compares the lease, so it fails as long as the peer renews that. A node that precedes the holder holds requests until it succeeds. */
  :: d_step { serves(self) && has_unwritten(self) && has_read_witness(self) && (!has_lease[other(self)] || precedes(self)) -> write_promotion(self) }
  :: d_step { is_running[self] && reaches_witness[self] && has_witness_record(self) && primary[self] == self && !is_diverged[self] && !has_lease[self] &&
       (!has_replaced_lease[self] || !has_lease[other(self)]) -> has_lease[self] = 1; has_served[self] = 1; has_replaced_lease[self] = 0 }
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
