/* A connection between machine m, which runs node 0, and machine 1. Connecting and merging are one step,
 * except for the resync of an excluded node with RESYNC_STEPS. */

/* The rejoin of the connected instance allows mirroring with either outcome. */
#ifdef NO_REJOIN_PEER_CHECK
#define has_conflicting_swap(m, other) (machine[m].pending && machine[m].pending != REJOIN)
#else
#define has_conflicting_swap(m, other) (machine[m].pending && (machine[m].pending != REJOIN || machine[m].proposed_peer != (other)))
#endif
#define can_land(m, other) (has_conflicting_swap(m, other) && is_witness_confirmed)
/* The peer's previous connection has ended, and with it the read lease. */
#ifdef NO_LEASE_WAIT_FOR_CLONE
#define is_idle(m, other) (!is_connected(m) && machine[other].peer != (m))
#else
#define is_idle(m, other) (!is_connected(m) && machine[0].peer != (m) && machine[1].peer != (m) && machine[COPY].peer != (m))
#endif
/* Hello.MustReadWitness. Under a degraded record that its peer has seen confirmed, a node can have served alone only if its peer has begun to readmit it. */
#ifdef NO_WITNESS_AFTER_LOST_STATE
#define must_read_witness(m, other) false
#elif defined(NO_WITNESS_DURING_REJOIN)
#define must_read_witness(m, other) (machine[m].has_lost_state && !machine[other].has_seen_confirmed)
#elif defined(NO_CONFIRMED_TERM)
#define must_read_witness(m, other) (machine[m].has_lost_state && (!is_degraded(m) || machine[other].pending))
#else
#define must_read_witness(m, other) (machine[m].has_lost_state && (!machine[other].has_seen_confirmed || machine[other].pending))
#endif
#ifdef FORCE
#define runs_promotion(m) machine[m].is_promoting
#else
#define runs_promotion(m) false
#endif
#define can_connect(m) (!runs_promotion(m) && !runs_promotion(1) && !must_read_witness(m, 1) && \
  is_idle(m, 1) && is_idle(1, m) && term[m] == term[1] && record[m] == record[1] && \
  !can_land(m, 1) && !can_land(1, m) && machine[m].defect != DIVERGED && machine[1].defect != DIVERGED && (is_authority(m) || is_authority(1)))
#define is_authority(m) (is_node_listed(m) && !machine[m].defect)

#ifdef NO_SWAP_AFTER_REBOOT
#define has_unlisted_instance(m) false
#else
#define has_unlisted_instance(m) (is_node_listed(m) && !is_instance_listed(m))
#endif
#ifdef NO_NEW_TERM_FOR_EXPIRED_SWAP
#define awaits_new_term(m, other) has_unlisted_instance(m)
#else
#define awaits_new_term(m, other) (has_unlisted_instance(m) || has_conflicting_swap(m, other))
#endif

inline finish_merge(m, is_current_after_merge) {
  machine[m].is_current = is_current_after_merge;
  machine[m].has_unsynced_writes = 0; machine[m].has_lost_cache = 0;
  machine[m].defect = 0; machine[m].has_lost_state = 0; machine[m].is_up_to_date = 1; machine[m].is_mirroring = 1; machine[m].is_resyncing = 0
}

inline finish_merges(m) {
  finish_merge(m, is_authority(m) && machine[m].is_current || is_authority(1) && machine[1].is_current);
  finish_merge(1, machine[m].is_current)
}

/* The primary has acknowledged nothing alone since the last resync, and the witness may already list the target. */
#ifdef NO_READMITTED_AUTHORITY
#define is_being_readmitted(source) false
#else
#define is_being_readmitted(source) (machine[source].pending == REJOIN)
#endif
inline begin_resync(source, target) {
  machine[source].has_unsynced_writes = 0; machine[source].has_lost_cache = 0;
  machine[target].is_up_to_date = 0; machine[target].has_lost_state = 0;
  machine[target].defect = (machine[target].defect || !is_being_readmitted(source) -> INCONSISTENT : 0);
  machine[source].is_mirroring = 1; machine[target].is_mirroring = 1; machine[source].is_resyncing = 1; machine[target].is_resyncing = 1
}

#ifdef RESYNC_STEPS
#define needs_resync_steps(m) is_degraded(m)
#else
#define needs_resync_steps(m) false
#endif

inline connect(m) {
  machine[m].peer = 1; machine[m].peer_instance = 1;
  machine[1].peer = m; machine[1].peer_instance = m;
#ifndef NO_PEER_PROPOSED_TERM
  term[PEER_PROPOSED + m] = term[PROPOSED + 1]; term[PEER_PROPOSED + 1] = term[PROPOSED + m];
#endif
#ifndef NO_REQUIRED_TERM
  if
  :: last_peer != m && last_peer != NONE ->
     term[LAST_PEER] = maximum(term[LAST_PEER], term[m]);
     term[LAST_PEER] = maximum(term[LAST_PEER], term[PROPOSED + m]);
     term[LAST_PEER] = maximum(term[LAST_PEER], term[PROPOSED + 1])
  :: else
  fi;
  last_peer = m;
#endif
  if
  :: awaits_new_term(m, 1) || awaits_new_term(1, m) || predates_last_peer(m)
  :: else ->
     if
     :: needs_resync_steps(m) && is_primary(m) -> begin_resync(m, 1)
     :: needs_resync_steps(m) && is_primary(1) -> begin_resync(1, m)
     :: else -> finish_merges(m)
     fi
  fi
}

/* Only the copies that receive a write stay current. */
#define acknowledge_on(m, writer) \
  machine[m].is_current = machine[m].is_current && ((m) == writer || (m) == machine[writer].peer)

inline acknowledge_write(m) {
  acknowledge_on(0, m); acknowledge_on(1, m); acknowledge_on(COPY, m);
#ifdef CACHES
  /* Under a degraded record, each write is synced first. */
  if :: !is_degraded(m) -> machine[m].has_unsynced_writes = 1; machine[machine[m].peer].has_unsynced_writes = 1 :: else fi;
#endif
  skip
}
