/* A Spin model of twindisk's write log and recovery. ../README.md lists the
 * configurations. Each NO_ switch removes one rule. */

#include "state.pml"

/* The peer could not take over, so the primary commits each record before the data, and syncs before it acknowledges. */
#define requires_sync (listed != BOTH)

/* The primary sends no write until it has synced the flushes before it, and applies none until the secondary has too. */
#define follows_barrier(p) (is_barrier && (p) > flush_position && !(repairs & BIT(p)))
#if defined(NO_BARRIER)
#define can_send(p) true
#define has_passed_barrier(n) true
#elif defined(NO_PAIR_BARRIER)
#define can_send(p) true
#define has_passed_barrier(n) node[n].is_flush_synced
#else
#define can_send(p) (!follows_barrier(p) || node[primary].is_flush_synced)
#define has_passed_barrier(n) (n == secondary && node[n].is_flush_synced)
#endif
#ifdef NO_WAIT_FOR_RECEIVED
#define is_received(p) true
#else
#define is_received(p) (mode == STANDALONE || mode == MERGING && listed != BOTH || ((records(secondary) | repairs) & BIT(p)))
#endif
/* A guest's write changes an image only once its record is durable on that node. After the last fault, that makes no difference. */
#ifdef NO_DURABLE_RECORD
#define awaits_commit(n, p) false
#else
#define awaits_commit(n, p) (!is_earlier_format && can_fail && (log[n].in_flight & ~log[DURABLE + n].in_flight & ~repairs & ~(n == primary -> log_first : 0) & BIT(p)))
#endif
#define can_apply(n, p) ((log[n].in_flight & BIT(p)) && !awaits_commit(n, p) && is_received(p) && (!follows_barrier(p) || has_passed_barrier(n)))
#define has_written(n, p) ((log[n].completed | log[n].synced | up_to(log[n].checkpoint)) & BIT(p))
#define has_ended(n, p) (!(p) || (p) > flush_position || has_written(n, p))
#define can_sync_flush(n) (is_flushing && !node[n].is_flush_synced && has_ended(n, guest_position[0]) && has_ended(n, guest_position[1]))
#define can_sync_write(n) (is_serving && n == primary && (log[n].completed & log_first))
#define can_sync(n) (can_sync_flush(n) || can_sync_write(n))
#define is_idle (!guest_position[0] && !guest_position[1] && !repair_position)
#define differences(n) (log[n].dirty | blocks_of(records(n)))
#define can_fail (fault_count < FAULT_COUNT)
#ifdef THREE_WRITE_SCENARIO
/* Only W1(x), flush, W2(y), W3(x), and then a power loss of both nodes. */
#define allows_write (write_count != 1 || barrier_write_count)
#define allows_flush (write_count == 1)
#define allows_fault (write_count == 3 && fault_count == n)
#define allows_recovery !can_fail
#define allows_other_fault false
#elif defined(OUTAGE)
/* The first two faults are a power loss of both nodes. */
#define allows_write true
#define allows_flush true
#define allows_fault (fault_count == n || fault_count >= 2)
#define allows_recovery (fault_count >= 2)
#define allows_other_fault (fault_count >= 2)
#else
#define allows_write true
#define allows_flush true
#define allows_fault true
#define allows_recovery true
#define allows_other_fault true
#endif
#define can_crash (can_fail && allows_other_fault)
/* Requests after the last fault would show nothing new. */
#define can_start_flush (can_fail && allows_flush && is_connected_mode && !is_flushing && !repair_position && (records(0) || records(1) || node[0].compared))

inline end_flush() {
  is_flushing = 0; is_barrier = 0; flush_position = 0; node[0].is_flush_synced = 0; node[1].is_flush_synced = 0
}

#include "replica.pml"
#include "decision.pml"
#include "oracle.pml"
#include "reconcile.pml"
#include "faults.pml"

inline start_flush() {
  is_flushing = 1; flush_position = last_position;
  node[0].covered = node[0].compared; node[1].covered = node[1].compared; node[0].compared = 0; node[1].compared = 0
}

/* The log of a node that kept its tail, or that the witness lists alone, names every write. */
#ifdef NO_COMPLETE_LOG_WHEN_ALONE
#define may_have_unlisted_writes (log[0].has_lost_records && log[1].has_lost_records)
#else
#define may_have_unlisted_writes (log[0].has_lost_records && log[1].has_lost_records && listed == BOTH)
#endif
#ifdef NO_MARKS_ON_BOTH
#define stores_marks(n) (n == primary)
#else
#define stores_marks(n) true
#endif
hidden byte united_marks;
inline join_peer(n) {
  log[n].marked = log[n].marked | (stores_marks(n) -> united_marks : 0);
  log[n].unresolved = log[n].unresolved & uncompared;
  commit_log(n)
}

inline connect_nodes() {
  mode = MERGING; log_connection(0); log_connection(1);
  uncompared = differences(0) | differences(1);
  united_marks = (may_have_unlisted_writes -> log[0].unresolved | log[1].unresolved : 0);
  join_peer(0); join_peer(1)
}

inline finish_merge(n) {
  sync_image(n); log[n].has_lost_records = 0; forget_blocks(n, ALL_BLOCKS); commit_log(n); node[n].is_up_to_date = 1
}

#ifdef NO_SYNC_BEFORE_ACKNOWLEDGEMENT
#define is_locally_done(p) has_written(primary, p)
#else
#define is_locally_done(p) (!((log[primary].in_flight | log[primary].completed & log_first) & BIT(p)))
#endif

/* A write is acknowledged at the earliest moment, which demands the most of recovery. */
inline acknowledge(b) {
  if
  :: guest_position[b] && is_locally_done(guest_position[b]) && (is_alone || has_written(secondary, guest_position[b])) ->
     observe_acknowledgement(b, sum_at[guest_position[b]]); guest_position[b] = 0;
     if :: is_alone -> observe_flush(b) :: else fi
  :: else
  fi
}

#ifdef NO_DECISION_BEFORE_READ
#define awaits_decision(b) (uncompared & BIT(b))
#else
#define awaits_decision(b) ((uncompared | (is_alone -> 0 : log[primary].marked)) & BIT(b))
#endif
#define can_reconcile(b) (is_serving && !is_locked(b) && !repair_position && !is_flushing)
#define matches_table(n, b) (!(log[n].completed & positions_of[b]) && actual(n, b) == log[n].table[b] && !is_rejected(n, b))

inline acknowledge_all() { acknowledge(0); acknowledge(LAST_BLOCK) }

/* Process b holds the steps for block b. */
active [BLOCK_COUNT] proctype Block() {
  byte b = _pid;
#define own_position guest_position[b]
end:
  do
  :: d_step { is_serving && can_fail && allows_write && write_count < WRITE_COUNT && block_of_write(write_count + 1) == b && !is_locked(b) ->
       write_count++; add_position(b, write_count); own_position = last_position;
       log_first = log_first | (requires_sync -> BIT(last_position) : 0);
       record_write(primary, last_position); observe_submission(b, write_count) }
  :: d_step { is_connected_mode && own_position > log[secondary].checkpoint && !(records(secondary) & BIT(own_position)) && can_send(own_position) &&
       (!guest_position[1 - b] || guest_position[1 - b] > own_position || (records(secondary) & BIT(guest_position[1 - b]))) ->
       record_write(secondary, own_position) }
  :: d_step { awaits_commit(0, own_position) -> commit_log(0) }
  :: d_step { awaits_commit(1, own_position) -> commit_log(1) }
  :: d_step { can_apply(0, own_position) -> complete_write(0, own_position); acknowledge(b) }
  :: d_step { can_apply(1, own_position) -> complete_write(1, own_position); acknowledge(b) }

  /* A guest's read, the merge, the background comparison and the scan of an image all reconcile a block. */
  :: d_step { can_reconcile(b) -> unreadable = 0; reconcile(b); acknowledge_all() }
#ifdef READ_ERRORS
  :: d_step { can_reconcile(b) && !has_failed_read -> has_failed_read = 1; unreadable = BIT(0); reconcile(b); acknowledge_all() }
  :: d_step { can_reconcile(b) && !has_failed_read -> has_failed_read = 1; unreadable = BIT(1); reconcile(b); acknowledge_all() }
#endif
  /* A read that needs no decision asks only the primary's disk. */
  :: d_step { can_reconcile(b) && !awaits_decision(b) && matches_table(primary, b) ->
       source = primary; is_unverified = 0; check_served_content(b); observe_read(b, actual(primary, b)) }
  :: d_step { repair_position && block_at(repair_position) == b && !(log[repair_target].in_flight & BIT(repair_position)) -> finish_repair(b) }
#ifdef DAMAGE
  :: d_step { !damaged_blocks -> damage_block(0, b, DAMAGED) }
  :: d_step { !damaged_blocks -> damage_block(1, b, DAMAGED) }
#endif
#ifdef DOUBLE_DAMAGE
  :: d_step { !damaged_blocks && actual(0, b) == actual(1, b) -> damage_block(0, b, DAMAGED); damage_block(1, b, DAMAGED) }
#endif
  od
}

active proctype Primary() {
end:
  do
  :: d_step { can_sync_write(primary) -> sync_image(primary); acknowledge_all() }
  :: d_step { is_serving && is_idle && !uncompared -> check_idle_volume() }

  /* A guest's flush is a checkpoint that also orders the writes. */
  :: d_step { can_start_flush ->
       start_flush(); is_barrier = 1; observe_flush_start();
       if :: BLOCK_COUNT == 2 && !fault_count -> barrier_write_count = write_count; later_writes = 0 :: else fi }
#ifdef CHECKPOINTS
  :: d_step { can_start_flush -> start_flush() }
#endif
  :: d_step { node[0].is_flush_synced && node[1].is_flush_synced &&
       (!guest_position[0] || guest_position[0] > flush_position) && (!guest_position[1] || guest_position[1] > flush_position) ->
#ifndef NO_COMMITTED_FLUSH_RESULT
       if :: is_barrier && !is_earlier_format -> commit_log(0); commit_log(1) :: else fi;
#endif
       finish_checkpoint(0); finish_checkpoint(1);
       if :: is_barrier -> observe_flush(0); observe_flush(LAST_BLOCK) :: else fi;
       end_flush() }

  /* A connection begins with a merge, and a rejoin ends it. */
  :: d_step { !is_connected_mode && is_idle && allows_recovery -> connect_nodes() }
  :: d_step { mode == MERGING && is_idle && !is_flushing && !uncompared && (!node[0].compared || !can_fail) ->
       finish_merge(0); finish_merge(1); observe_rejoin(); listed = BOTH; mode = MIRRORING }
  :: d_step { mode == EXCLUDING -> listed = BIT(primary); node[secondary].is_up_to_date = 0; observe_exclusion(); mode = DISCONNECTED }
  :: d_step { mode == DISCONNECTED && listed != BOTH ->
       if :: log[primary].completed & log_first -> sync_image(primary) :: else fi;
       mode = STANDALONE; uncompared = blocks_of(versions(primary) & ~log[primary].applied) }
  od
}

active [2] proctype Replica() {
  byte n = _pid - BLOCK_COUNT - 1;
end:
  do
  :: d_step { can_apply(n, repair_position) -> apply_repair(n); acknowledge_all() }
  :: d_step { node[0].is_flush_synced && node[1].is_flush_synced && log[n].checkpoint < flush_position -> finish_checkpoint(n) }
  /* The log is committed in parallel, so the result of the sync enters only the tail until the flush ends. */
  :: d_step { can_sync_flush(n) ->
#ifndef NO_LOG_SYNC
       commit_log(n);
#endif
#ifdef NO_SECONDARY_SYNC
       if :: n == primary -> sync_image(n) :: else fi;
#else
       sync_image(n);
#endif
       node[n].is_flush_synced = 1; acknowledge_all() }
  :: d_step { mode == DISCONNECTED && listed == BOTH && node[n].is_up_to_date && allows_recovery ->
#ifndef NO_SYNC_BEFORE_SWAP
       sync_image(n);
#endif
       log[n].is_connected = 0; log[n].has_intent = 0; commit_log(n); primary = n; mode = EXCLUDING }

  :: d_step { can_crash && is_connected_mode && n == primary -> count_fault(n) }
  :: atomic { can_crash && (is_listed(n) || is_connected_mode) -> interrupt_writes(n); d_step { restart_process(n, false) }; restore_image(n) }
  :: atomic { can_crash && can_sync(n) -> if :: lose_cache(n) :: true fi; interrupt_writes(n); d_step { restart_process(n, true) } }
  :: atomic { can_crash && can_sync(n) -> lose_cache(n); d_step { fail_sync(n) } }
  /* The commit of a sync in progress, or the background commit, may have included the whole tail. */
  :: atomic { can_fail && allows_fault -> interrupt_writes(n); lose_cache(n); if :: d_step { commit_log(n) } :: true fi; d_step { reboot(n) }; restore_image(n) }
#ifdef EARLY_COMMITS
  :: d_step { is_serving -> commit_log(n) }
#endif
  od
}
