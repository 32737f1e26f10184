/* Crashes, reboots, backups and clones. A machine restarts at once: its downtime is a period without steps. */

inline crash(m) {
  disconnect(m); set_unsent(m, 0);
#ifdef FORCE
  machine[m].is_promoting = 0;
#endif
#ifndef NO_OWN_RENEWAL
  machine[m].has_lease = 0;
#endif
  swap_sender = (swap_sender == m -> NONE : swap_sender)
}

inline reboot(m) {
  crash(m);
  machine[m].has_lease = 0; machine[m].has_held_lease = 0;
#ifndef NO_PEER_AFTER_REBOOT
  machine[m].is_up_to_date = 0;
#else
  machine[m].is_up_to_date = is_node_listed(m);
#endif
  machine[m].has_lost_cache = machine[m].has_lost_cache || machine[m].has_unsynced_writes;
  machine[m].has_unsynced_writes = 0;
  for (i : 0 .. WITNESS_BACKUP) {
    record[i] = record[i] | (term[i] && get_instance(i, node_of(m)) == m -> EARLIER_BOOT << (2 + 3 * node_of(m)) : 0)
  };
  for (i : 0 .. COPY) {
    machine[i].peer_instance = machine[i].peer_instance | (machine[i].peer == m -> EARLIER_BOOT : 0);
    machine[i].proposed_peer = machine[i].proposed_peer |
      (machine[i].pending == REJOIN && machine[i].proposed_peer == m -> EARLIER_BOOT : 0)
  };
  if
  :: m == 1 -> last_peer = NONE; term[LAST_PEER] = 0; renumber_terms()
  :: else -> last_peer = (last_peer == m -> EARLIER_BOOT : last_peer)
  fi;
  skip
}

inline copy_disk(to, from) {
  copy_record(to, from); term[PROPOSED + to] = term[PROPOSED + from];
  machine[to].pending = machine[from].pending; machine[to].proposed_peer = machine[from].proposed_peer;
  machine[to].defect = machine[from].defect; machine[to].has_lost_state = machine[from].has_lost_state;
  machine[to].is_current = machine[from].is_current;
  machine[to].has_lost_cache = machine[from].has_lost_cache || machine[from].has_unsynced_writes;
  machine[to].has_unsynced_writes = 0; checkpoint[to] = 0
}

inline back_up_disk() {
  copy_disk(COPY, 0); has_clone_forked = !is_node_listed(0);
  is_copy_of_sole_node = is_degraded(0) && is_primary(0) || machine[0].pending == EXCLUSION
}

inline restore_disk() {
  copy_disk(0, COPY);
  term[COPY] = 0; record[COPY] = 0; term[PROPOSED + COPY] = 0;
  machine[COPY].pending = 0; machine[COPY].proposed_peer = 0; machine[COPY].defect = 0;
  machine[COPY].is_current = 0; machine[COPY].has_lost_cache = 0;
  copy_status = COPY_RESTORED;
  renumber_terms()
}

/* What the run directory exposes after a restore without a reboot. Lost data is found by the write log's tail. */
#ifdef NO_VOLATILE_BOUNDS
#define is_restore_exposed false
#else
#define is_restore_exposed (!machine[COPY].is_current || machine[COPY].has_lost_cache || checkpoint[0] || \
  term[COPY] != term[0] || term[PROPOSED + COPY] != term[PROPOSED] || machine[COPY].pending != machine[0].pending)
#endif

inline restart_witness() {
#ifdef CONFIRM_WITNESS
  has_only_restarted = has_only_restarted || is_witness_confirmed;
#endif
  is_witness_confirmed = 0;
  discard_swap();
  renumber_terms()
}

/* The peer, the run directory or the files' identity exposes the rollback, or the disk is a new one. */
inline expose_rollback() { set_defect(0, OUTDATED); machine[0].has_lost_state = 1 }

#if defined(EXPOSED_RESTORE) || defined(IN_SYNC_WRITES) || defined(SOLE_RESTORE)
#define note_witness_loss skip
#elif defined(CLONE) && !defined(STRICT_COPY_AND_WITNESS_LOSS)
/* No property reads is_current from then on, so resetting it saves states. */
#define note_witness_loss has_lost_evidence = copy_status != NO_COPY; \
  for (i : 0 .. COPY) { machine[i].is_current = machine[i].is_current || has_lost_evidence }; skip
#else
#define note_witness_loss has_lost_evidence = has_lost_evidence || copy_status != NO_COPY
#endif

bit has_reset_witness;
inline wipe_witness() { note_witness_loss; set_promotion(WITNESS, 0, 0); term[WITNESS] = 0; record[WITNESS] = 0; checkpoint[WITNESS] = 0; restart_witness(); has_only_restarted = 0 }
inline back_up_witness() { copy_record(WITNESS_BACKUP, WITNESS); checkpoint[WITNESS_BACKUP] = checkpoint[WITNESS] }
inline restore_witness() {
  note_witness_loss; copy_record(WITNESS, WITNESS_BACKUP); checkpoint[WITNESS] = checkpoint[WITNESS_BACKUP]; restart_witness();
#ifndef NO_TRUE_CONFIRMATION
  has_only_restarted = 0;
#endif
  skip
}

proctype Operator() provided (!is_excused && !is_healing) {
end:
  do
  :: false /* A configuration may enable none of the others. */
#ifdef WITNESS_RESTART
  :: d_step { restart_witness() }
#endif
#ifdef CONFIRM_WITNESS
  :: d_step { has_only_restarted -> has_only_restarted = 0; is_witness_confirmed = 1 }
#endif
#ifdef ONE_WITNESS_RESTORE
  :: d_step { copy_status != NO_COPY && !term[WITNESS_BACKUP] && !has_reset_witness -> back_up_witness() }
  :: d_step { term[WITNESS_BACKUP] -> has_reset_witness = 1; restore_witness();
       term[WITNESS_BACKUP] = 0; record[WITNESS_BACKUP] = 0; checkpoint[WITNESS_BACKUP] = 0; renumber_terms() }
#endif
#ifdef WITNESS_RESTORE
  :: d_step { !term[WITNESS_BACKUP] -> back_up_witness() }
  :: d_step { term[WITNESS_BACKUP] -> restore_witness() }
#endif
#ifdef WITNESS_WIPE
  :: d_step { wipe_witness() }
#endif
#ifdef ONE_WITNESS_WIPE
  :: d_step { copy_status != NO_COPY && !has_reset_witness -> has_reset_witness = 1; wipe_witness() }
#endif
#ifdef CLONE
  :: atomic { copy_status == NO_COPY -> back_up_disk(); copy_status = COPY_STARTED; run Node(COPY) }
#endif
#ifdef DISK_RESTORE
  :: d_step { copy_status == NO_COPY -> back_up_disk(); copy_status = COPY_TAKEN }
  :: d_step { copy_status == COPY_TAKEN -> restore_disk(); reboot(0) }
  :: d_step { copy_status == COPY_TAKEN && !is_restore_exposed -> restore_disk(); crash(0) }
  :: d_step { copy_status == COPY_TAKEN && is_restore_exposed -> restore_disk(); expose_rollback();
#ifdef NO_NEW_INSTANCE_AFTER_ROLLBACK
       crash(0)
#else
       reboot(0)
#endif
     }
#endif
#ifdef EXPOSED_RESTORE
  :: d_step { copy_status == NO_COPY -> back_up_disk(); copy_status = COPY_TAKEN }
  :: d_step { copy_status == COPY_TAKEN -> restore_disk(); expose_rollback(); reboot(0) }
#endif
#ifdef PROGRESS
  :: is_healing = 1
#endif
  od
}
