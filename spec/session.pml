/* What two nodes do together, without the witness: reconnect, resync and checkpoint. */

#ifdef NO_INCONSISTENT_MARK
#define is_usable(n) true
#else
#define is_usable(n) (!inconsistent[n])
#endif

#ifdef NO_BOOT_ID
#define is_same_boot(n) false
#elif defined(OLD_DISK)
#define is_same_boot(n) ((n) == backup_node) /* The worst case: the restored node wins every tie. */
#else
#define is_same_boot(n) (!rebooted[n])
#endif

/* The source is the sole in-sync node, or else the higher rank, or else the primary. */
#define get_rank(n) (!is_usable(n) -> 0 : (complete[n] -> 4 : (sealed[n] -> 3 : 1 + is_same_boot(n))))
#define recorded_primary primary[0]
#define best_source (in_sync[0] == BOTH && get_rank(1 - recorded_primary) > get_rank(recorded_primary) \
                     -> 1 - recorded_primary : recorded_primary)
#define target (1 - source)

#ifdef NO_WAIT_FOR_EXCLUSION
#define is_blocked(n) false
#else
#define is_blocked(n) (pending[n] == EXCLUSION)
#endif
#ifdef NO_TERM_COMPARISON
#define terms_agree (primary[0] == primary[1])
#else
#define terms_agree (term[0] == term[1])
#endif

#define may_connect (both_disconnected && terms_agree && !is_blocked(0) && !is_blocked(1) && !peer_exposes)
/* A restarted primary can become complete as the sole node while its rejoin swap
 * is in flight. It has then lost the unfinished writes that it would replay. */
#ifdef NO_REPLAY_CHECK
#define has_unfinished_writes true
#else
#define has_unfinished_writes can_replay[recorded_primary]
#endif
#define needs_resync (in_sync[0] != BOTH || !complete[0] || !complete[1] || !has_unfinished_writes)

/* Window 3 of README.md, which is excluded from the search unless it is switched on. */
#ifdef ENTER_DOUBLE_FAULT_WINDOW
#define is_in_double_fault_window false
#else
#define is_in_double_fault_window (is_disk_stale && is_restore_uncovered && best_source == backup_node && !complete[1 - backup_node])
#endif

inline persist_number(n) {
  if :: backup_status != NO_BACKUP && n == backup_node -> number_on_disk = 1 :: else fi
}

inline learn_peer_number(n) {
  if :: n != backup_node -> number_at_peer = number_on_disk :: else fi
}

active proctype Session() {
end:
  do
  :: d_step { both_disconnected && term[0] > term[1] -> adopt_record(1, term[0], primary[0], in_sync[0]) }
  :: d_step { both_disconnected && term[1] > term[0] -> adopt_record(0, term[1], primary[1], in_sync[1]) }
  :: d_step { both_disconnected && peer_exposes -> mark_old() }

  /* Two complete nodes resume, and the primary replays its unfinished write. */
  :: d_step { may_connect && !needs_resync -> connected[0] = 1; connected[1] = 1; lift_seal(0); lift_seal(1) }

  /* Otherwise: the source syncs, and only then the target marks itself inconsistent. */
  :: d_step { may_connect && needs_resync && is_usable(best_source) && !is_in_double_fault_window ->
       source = best_source; phase = SOURCE_CHOSEN; connected[0] = 1; connected[1] = 1;
       complete[source] = 1; rebooted[source] = 0 }
  :: d_step { both_connected && phase == SOURCE_CHOSEN ->
#ifndef NO_SOURCE_SYNC
       durable[source] = disk[source];
#endif
       phase = SOURCE_SYNCED }
  :: d_step { both_connected && phase == SOURCE_SYNCED ->
       complete[target] = 0; inconsistent[target] = 1; current_write[target] = 0;
       lift_seal(0); lift_seal(1);
#ifndef NO_FULL_COMPARISON
       if :: is_old && target == backup_node -> in_doubt[source] = ALL_BLOCKS :: else fi;
#endif
       phase = COPYING }

  /* A copy and a guest write of one block exclude each other. */
  :: d_step { both_connected && phase == COPYING && !copy_blocks && !overlaps(current_write[source], in_doubt[source]) ->
       copy_blocks = in_doubt[source]; copy_data = disk[source] & copy_blocks;
       if :: !copy_blocks -> phase = COPIED :: else fi }
  /* An interrupted copy leaves the target without any valid state. */
  :: d_step { connected[target] && (disk[target] & copy_blocks) -> disk[target] = disk[target] & ~copy_blocks }
  :: d_step { connected[target] && copy_blocks ->
       disk[target] = (disk[target] & ~copy_blocks) | copy_data; copy_blocks = 0; copy_data = 0; phase = COPIED }
  :: d_step { both_connected && phase == COPIED ->
       durable[target] = disk[target]; inconsistent[target] = 0; complete[target] = 1; rebooted[target] = 0;
       if :: target == backup_node -> is_old = 0; is_disk_stale = 0 :: else fi;
       /* A backup from before the resync lacks the copied blocks, and has the current
        * checkpoint number. They therefore stay in doubt until the next checkpoint. */
#if !defined(OLD_DISK) || defined(NO_CHECKPOINT_AFTER_RESYNC)
       in_doubt[source] = current_write[source];
#endif
       in_doubt[target] = in_doubt[source]; can_replay[recorded_primary] = 1; can_replay[1 - recorded_primary] = 0;
       phase = SYNCED; source = 0 }

#define may_checkpoint (is_synced && is_idle(0) && is_idle(1) && (in_doubt[0] | in_doubt[1]))
#ifndef OLD_DISK
  /* Without old disks the numbers have no effect, so a checkpoint is one step. */
  :: d_step { may_checkpoint -> durable[0] = disk[0]; durable[1] = disk[1]; in_doubt[0] = 0; in_doubt[1] = 0 }
#else
  /* Sync both; the primary persists its number; the secondary persists both numbers;
   * the primary persists the secondary's; both drop the synced writes. */
  :: d_step { may_checkpoint && checkpoint_step == 0 ->
       durable[0] = disk[0]; durable[1] = disk[1];
       checkpoint_blocks = (in_doubt[0] | in_doubt[1]) & (next_block - 1); checkpoint_step++ }
  :: d_step { is_synced && checkpoint_step == 1 -> persist_number(recorded_primary); checkpoint_step++ }
  :: d_step { is_synced && checkpoint_step == 2 ->
       persist_number(1 - recorded_primary); learn_peer_number(1 - recorded_primary); checkpoint_step++ }
  :: d_step { is_synced && checkpoint_step == 3 ->
#ifndef NO_LEARN_BEFORE_DROP
       learn_peer_number(recorded_primary);
#endif
       in_doubt[0] = in_doubt[0] & ~checkpoint_blocks; in_doubt[1] = in_doubt[1] & ~checkpoint_blocks;
       if
       :: backup_status == BACKUP_TAKEN && (checkpoint_blocks & disk[0] & ~backup_disk) -> is_restore_uncovered = 0
       :: else
       fi;
       checkpoint_blocks = 0; checkpoint_step = 0 }
#endif
  od
}
