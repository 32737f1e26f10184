/* The state of the membership model, and the operations that several steps share. */

/* Machines 0 and 1 run nodes 0 and 1. The disk of machine 2 is a backup of machine
 * 0's, and starting it makes a clone. A role change reaches the symmetric cases. */
#define COPY 2
#define NONE 3
#define node_of(m) ((m) == 1)

/* The indices of term and record: the three machines, and then these. */
#define WITNESS 3
#define SWAP 4           /* the swap that will land next; any other in flight is lost */
#define WITNESS_BACKUP 5
#define PROPOSED 6       /* PROPOSED + m, in term only: the highest term that machine m has proposed */
#define PEER_PROPOSED 9  /* PEER_PROPOSED + m, in term only: the same for its connected peer */
#define LAST_PEER 12     /* in term only: the highest term that machine 1 or its peer had when that peer's instance changed */
byte term[13];

/* LastPeer.Instance of machine 1, the only one that can meet two running instances. */
byte last_peer;

/* A record, packed into a byte. An instance is a machine's index until that machine reboots. */
#define EARLIER_BOOT 4
#define make_record(primary, degraded, instance_0, instance_1) ((primary) | (degraded) << 1 | (instance_0) << 2 | (instance_1) << 5)
#define get_primary(r) (record[r] & 1)
#define is_degraded(r) (record[r] >> 1 & 1)
#define get_instance(r, n) (record[r] >> (2 + 3 * (n)) & 7)
byte record[6];

#ifdef FORCE
/* Record.ForcedTerm as the number of its promotion, and Record.IsForced. The indices are those of record. */
byte promotion[6], promotion_count;
bit is_forced[6];
#define set_promotion(r, number, forced) promotion[r] = number; is_forced[r] = forced
#define is_promoted(m) (is_forced[m] && is_primary(m))
#else
#define set_promotion(r, number, forced) skip
#define is_promoted(m) false
#endif

bit is_witness_confirmed = 1; /* the record was written in the witness's current incarnation */
bit is_lease_released;
bit is_record_written_back; /* only with SOLE_RESTORE: the record has no lease, since the witness had lost it */
bit has_only_restarted;     /* only with CONFIRM_WITNESS, and history: the witness has lost nothing since it wrote the record */
bit has_published;          /* only with SOLE_RESTORE, and history: the witness has held a checkpoint above the backup's */

/* A checkpoint number of node 0 is only compared with the backup's, so a bit
 * represents it: 0 is the backup's or lower. The indices are those of record. */
bit checkpoint[6];

byte swap_sender = NONE; /* the process that obtains the lease if the swap lands */
bit is_swap_release;

#define EXCLUSION 1
#define REJOIN 2
#define HANDOVER 3
#define OUTRANKING 4 /* the node has adopted a record below a term that it proposed */
#define INCONSISTENT 1
#define OUTDATED 2
#define DIVERGED 3

typedef Machine {
  /* Durable. */
  byte pending, proposed_peer, defect;
  bit has_lost_state; /* it may have forgotten a swap: State.ForgottenTerm */
  bit has_seen_confirmed; /* only of machine 1, and of a record that lists it alone: State.ConfirmedTerm */
  /* In the run directory. */
  bit is_up_to_date, has_held_lease;
  /* In the process. A primary's connection ends no later than the peer's read lease. */
  byte peer = NONE, peer_instance;
  bit is_mirroring; /* without it, a connection awaits a new term */
  bit is_resyncing;
  bit has_lease;
#ifdef WITHDRAWAL
  bit is_unsent; /* no attempt of the pending swap has had an effect, or can have one */
#endif
#ifdef FORCE
  byte is_promoting; /* the number of the promotion whose command runs, or 0 */
  bit has_own_history; /* history: a promotion has selected the peer's, and no operator has discarded this one */
#endif
  /* History, which no node can read. */
  bit is_current;   /* the disk holds every acknowledged write, unless it has lost its cache */
  bit has_unsynced_writes, has_lost_cache
}
Machine machine[3];

#define NO_COPY 0
#define COPY_TAKEN 1
#define COPY_STARTED 2
#define COPY_RESTORED 3
byte copy_status;
bit is_copy_of_sole_node, has_clone_forked;
bit has_lost_evidence; /* the witness has lost state beside a copy that nothing exposes */
bit is_excused; /* the run has entered a limit of README.md */

#define is_running(m) ((m) != COPY || copy_status == COPY_STARTED)
#define is_primary(m) (get_primary(m) == node_of(m))
#define is_node_listed(m) (!is_degraded(m) || is_primary(m))
#define is_instance_listed(m) (is_node_listed(m) && get_instance(m, node_of(m)) == (m))
#define is_sole(m) (is_degraded(m) && is_instance_listed(m))
#define is_connected(m) (machine[m].peer != NONE)
#define is_link_up(m) (is_connected(m) && machine[machine[m].peer].peer == (m))
#define has_witness_record(m) (term[m] == term[WITNESS] && record[m] == record[WITNESS])
#ifdef NO_INCARNATION
#define is_confirmed(m) has_witness_record(m)
#else
#define is_confirmed(m) (has_witness_record(m) && is_witness_confirmed)
#endif

#ifdef NO_STANDALONE_LEASE
#define holds_lease(m) true
#elif defined(NO_CONFIRMED_LEASE)
#define holds_lease(m) machine[m].has_lease
#else
#define holds_lease(m) (machine[m].has_lease && machine[m].has_held_lease)
#endif
#ifdef NO_PENDING_REJOIN
#define blocks_standalone(m) (machine[m].pending && machine[m].pending != REJOIN)
#else
#define blocks_standalone(m) machine[m].pending
#endif
#define serves_alone(m) (!is_connected(m) && is_sole(m) && holds_lease(m) && !blocks_standalone(m) && !machine[m].defect)
#define leads_mirroring(m) (is_primary(m) && machine[m].is_mirroring)
#ifdef NO_LEASE_WHILE_MIRRORING
#define serves_mirrored(m) leads_mirroring(m)
#else
#define serves_mirrored(m) (leads_mirroring(m) && (!is_degraded(m) || holds_lease(m)))
#endif
#define serves(m) (is_running(m) && (serves_alone(m) || serves_mirrored(m)))

#define maximum(a, b) ((a) > (b) -> (a) : (b))

/* Only the order of terms matters. Closing the gaps between them keeps the state
 * space finite without bounding the number of swaps. */
hidden byte i;
hidden short used_terms, gap;
inline renumber_terms() {
  for (i : PROPOSED .. 11) { term[i] = (term[i] > term[i % 3] && (i < PEER_PROPOSED || is_connected(i % 3)) -> term[i] : 0) };
  term[LAST_PEER] = (term[LAST_PEER] >= term[1] -> term[LAST_PEER] : 0);
  used_terms = 1;
  for (i : 0 .. LAST_PEER) { used_terms = used_terms | 1 << term[i] };
  do
  :: used_terms & (used_terms + 1) ->
     gap = ~used_terms & (used_terms + 1);
     for (i : 0 .. LAST_PEER) { term[i] = term[i] - (1 << term[i] > gap) };
     used_terms = used_terms & (gap - 1) | used_terms >> 1 & ~(gap - 1)
  :: else -> break
  od;
  skip
}

inline copy_record(to, from) {
  term[to] = term[from]; record[to] = record[from]; set_promotion(to, promotion[from], is_forced[from])
}

inline disconnect(m) {
  machine[m].peer = NONE; machine[m].peer_instance = 0; machine[m].is_mirroring = 0; machine[m].is_resyncing = 0; term[PEER_PROPOSED + m] = 0;
  machine[m].is_up_to_date = machine[m].is_up_to_date && is_instance_listed(m)
}

inline set_defect(m, new_defect) {
  machine[m].defect = maximum(machine[m].defect, new_defect); machine[m].is_up_to_date = 0;
  disconnect(m)
}

/* A disk stores its instances, from the one that its record lists. A clone thus
 * knows the original's until it is listed itself or excluded. */
#define lists_clone(r) ((get_instance(r, 0) & ~EARLIER_BOOT) == COPY)
#ifdef NO_INSTANCE_HISTORY
#define is_foreign_instance(m, r) false
#else
#define is_foreign_instance(m, r) (is_degraded(r) && get_primary(r) == 0 && \
  ((m) == 0 && lists_clone(r) || (m) == COPY && has_clone_forked && !lists_clone(r)))
#endif
#define is_replaced(m, r) (is_instance_listed(m) && get_instance(r, node_of(m)) != (m) && (!is_degraded(r) || get_primary(r) == node_of(m)))
/* Another instance may serve under a record that machine 1 has not seen. A pair that is in sync would not ask the witness. */
#define predates_last_peer(r) (!is_degraded(r) && term[r] <= term[LAST_PEER])
#define keeps_connection(m, r) (machine[m].is_mirroring && !predates_last_peer(r) && get_primary(r) == get_primary(m) && is_degraded(r) <= is_degraded(m) && \
  (is_degraded(r) || get_instance(r, 1 - node_of(m)) == machine[m].peer_instance && get_instance(r, node_of(m)) == (m)))

/* A promoted node takes its peer's promotion only from a confirmed record, and such a record whatever its term. */
#if defined(FORCE) && !defined(NO_RIVAL_CHECK)
#define is_rival_of(m, r) (is_promoted(m) && get_primary(r) != node_of(m))
#define is_newer(m, r) ((r) == WITNESS && is_witness_confirmed && is_rival_of(m, r) || term[r] > term[m] && !(is_rival_of(m, r) && is_forced[r]))
#else
#define is_newer(m, r) (term[r] > term[m])
#endif
#ifdef NO_UNFINISHED_PROMOTION
#define UNFINISHED 0
#else
#define UNFINISHED INCONSISTENT
#endif
#ifdef NO_DIVERGENCE
#define DISCARDED OUTDATED
#else
#define DISCARDED DIVERGED
#endif

/* Machine m durably adopts record r, which resolves its swap. */
inline adopt_record(m, r) {
#ifdef FORCE
  term[PROPOSED + m] = maximum(term[PROPOSED + m], term[m]);
  if
  :: promotion[r] != promotion[m] -> set_defect(m, (get_primary(r) == m -> UNFINISHED : DISCARDED)); machine[m].has_held_lease = 0
  :: else
  fi;
#endif
  if :: is_replaced(m, r) || is_foreign_instance(m, r) -> set_defect(m, DIVERGED) :: else fi;
  if
  :: keeps_connection(m, r) -> copy_record(m, r)
  :: else -> copy_record(m, r); disconnect(m)
  fi;
  machine[m].proposed_peer = 0; machine[m].has_seen_confirmed = 0;
#ifdef NO_OUTRANKING_SWAP
  machine[m].pending = 0;
#else
  machine[m].pending = (term[m] < term[PROPOSED + m] && !(r == WITNESS && is_witness_confirmed) -> OUTRANKING : 0);
  if :: machine[m].pending -> disconnect(m) :: else fi;
#endif
  has_clone_forked = has_clone_forked || m == COPY && (lists_clone(m) || !is_node_listed(m));
#ifndef NO_HELD_LEASE_CLEARING
  machine[m].has_held_lease = machine[m].has_held_lease && is_sole(m);
#endif
  machine[m].has_lease = machine[m].has_lease && is_sole(m)
}

inline discard_swap() {
  set_promotion(SWAP, 0, 0);
  term[SWAP] = 0; record[SWAP] = 0; checkpoint[SWAP] = 0; swap_sender = NONE; is_swap_release = 0
}

/* Sends the record that the witness shows, with a new lease. */
inline send_renewal(m) {
  copy_record(SWAP, m);
  checkpoint[SWAP] = (node_of(m) == 0 && is_degraded(m) -> checkpoint[m] : checkpoint[WITNESS]);
  swap_sender = m
}

/* A new incarnation may have lost the record under which another process holds the lease: Machine.mayHaveLostLease. */
#define is_lease_in_doubt(m) (!is_confirmed(m) && (is_connected(m) && !machine[m].is_mirroring || is_degraded(m) && !machine[m].has_lease))

#ifdef WITHDRAWAL
#define set_unsent(m, value) machine[m].is_unsent = value
#else
#define set_unsent(m, value) skip
#endif

hidden byte next_record;
inline send_swap(m) {
#ifndef NO_SENT_CHECK
  set_unsent(m, 0);
#endif
#ifdef NO_PROPOSED_TERM
  term[SWAP] = term[m] + 1;
#else
  term[SWAP] = maximum(term[m], term[PROPOSED + m]);
  term[SWAP] = maximum(term[SWAP], (is_connected(m) -> term[LAST_PEER] : 0));
  term[SWAP] = maximum(term[SWAP], term[PEER_PROPOSED + m]) + 1;
#if defined(IN_SYNC_WRITES) && !defined(NO_TERM_STEP)
  /* unseenTermStep, which is exact for one loss of the witness. Elsewhere, repeated proposals cover a step of any size. */
  for (i : 0 .. LAST_PEER) { term[SWAP] = (i != SWAP && is_lease_in_doubt(m) && term[i] >= term[SWAP] -> term[i] + 1 : term[SWAP]) };
#endif
  term[PROPOSED + m] = term[SWAP];
#endif
  record[SWAP] = next_record; set_promotion(SWAP, promotion[m], is_forced[m] && is_degraded(SWAP));
  checkpoint[SWAP] = checkpoint[WITNESS] || node_of(m) == 0 && is_degraded(SWAP) && checkpoint[m];
  swap_sender = (is_degraded(SWAP) && get_instance(SWAP, get_primary(SWAP)) == m -> m : NONE);
  renumber_terms()
}

inline advance_checkpoint(m) {
  checkpoint[m] = checkpoint[m] || node_of(m) == 0 && (copy_status == COPY_TAKEN || copy_status == COPY_STARTED)
}
