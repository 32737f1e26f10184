/* One node comes back, once, with a backup of its disk or with an empty disk. The
 * guards of the restore step exclude windows 1 and 2 of README.md, and nothing else. */

#define other_node (1 - backup_node)

/* The peer has caught up, knows that it is in sync, and is not being excluded. */
#define has_second_copy (!inconsistent[other_node] && is_listed(other_node) \
                         && (witness_in_sync & ONLY(other_node)) && pending[backup_node] != EXCLUSION)
#ifdef ENTER_SOLE_COPY_WINDOW
#define is_in_sole_copy_window false
#else
#define is_in_sole_copy_window (!has_second_copy)
#endif

/* The backup is sealed, and the witness has neither the no-op swap nor a later checkpoint. */
#ifdef ENTER_SEAL_WINDOW
#define is_in_seal_window false
#else
#define is_in_seal_window (backup_sealed && backup_term == witness_term && needs_increment[backup_node] && !number_at_witness)
#endif

/* EARLY_BACKUP bounds the search: the backup precedes the first write, and has no pending swap. */
#ifdef EARLY_BACKUP
#define may_take_backup (write_count == 0 && !pending[backup_node])
#else
#define may_take_backup true
#endif

inline take_backup(n) {
  backup_status = BACKUP_TAKEN; is_restore_uncovered = 1;
  backup_disk = disk[n]; backup_term = term[n]; backup_primary = primary[n]; backup_in_sync = in_sync[n];
  backup_pending = pending[n]; backup_sealed = sealed[n]; backup_inconsistent = inconsistent[n]
}

/* Clearing the backup merges states that differ only in it. */
inline finish_restore() {
  backup_status = BACKUP_RESTORED; is_disk_stale = 1; number_on_disk = 0; needs_increment[backup_node] = 0;
  backup_disk = 0; backup_term = 0; backup_primary = 0; backup_in_sync = 0; backup_pending = 0;
  backup_sealed = 0; backup_inconsistent = 0;
  renumber_terms()
}

active proctype Operator() {
end:
  do
  :: d_step { backup_status == NO_BACKUP && may_take_backup -> take_backup(backup_node) }

  /* A sole node keeps counting checkpoints, and any node publishes its number. */
  :: d_step { backup_status != NO_BACKUP && serves_alone(backup_node) && !number_on_disk -> number_on_disk = 1 }
  :: d_step { number_on_disk > number_at_witness -> number_at_witness = 1 }

  :: d_step { backup_status == BACKUP_TAKEN && !is_in_sole_copy_window && !is_in_seal_window ->
       crash(backup_node);
       disk[backup_node] = backup_disk; term[backup_node] = backup_term; primary[backup_node] = backup_primary;
       in_sync[backup_node] = backup_in_sync; pending[backup_node] = backup_pending; sealed[backup_node] = backup_sealed;
       inconsistent[backup_node] = backup_inconsistent;
       finish_restore() }

  /* An empty disk has a new UUID, so the node is inconsistent under whichever record it adopts. */
  :: d_step { backup_status == BACKUP_TAKEN && has_second_copy ->
       crash(backup_node);
       disk[backup_node] = 0; pending[backup_node] = 0; sealed[backup_node] = 0; is_restore_uncovered = 0;
       number_at_peer = 0; number_at_witness = 0;
#ifndef NO_DISK_UUID
       inconsistent[backup_node] = 1; is_old = 1;
#endif
       finish_restore() }
  od
}
