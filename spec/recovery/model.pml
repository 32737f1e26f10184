/* A Spin model of twindisk's write log and recovery. ../README.md lists the
 * configurations. Each NO_ switch removes one rule. */

#include "state.pml"
#include "oracle.pml"
#include "decision.pml"

#define next_write (write_count + 1)
#define secondary (1 - primary)
#define is_serving (mode == MIRRORING || mode == STANDALONE)

#if defined(NO_BARRIER)
#define has_passed_barrier(n) true
#elif defined(NO_PAIR_BARRIER)
#define has_passed_barrier(n) node[n].is_flush_synced
#else
#define has_passed_barrier(n) node[n].is_flush_released
#endif
#ifdef NO_WAIT_FOR_RECEIVED
#define is_received(w) true
#else
#define is_received(w) (received & BIT(w))
#endif
#define can_apply(n, w) ((node[n].executable & BIT(w)) && (n != primary || listed != BOTH || is_received(w)) && \
  (!flush_writes || (flush_writes & BIT(w)) || has_passed_barrier(n)))
#define can_sync(n) (is_serving && is_listed(n) && flush_writes && !node[n].is_flush_synced && !(flush_writes & ~node[n].tail.done))

#if defined(NO_RECORD_BEFORE_DATA)
#define is_record_first(w) false
#else
#define is_record_first(w) (listed != BOTH)
#endif

inline write_image(n, w, content) {
  node[n].image[block_of(w)] = content;
  node[n].unsynced = node[n].unsynced | BIT(w);
  node[n].has_intent = listed == BOTH
}

inline record_write(n, w) {
  node[n].tail.recorded = node[n].tail.recorded | BIT(w);
  node[n].executable = node[n].executable | BIT(w);
  if :: is_record_first(w) -> commit_log(n) :: else fi
}

inline checkpoint_alone(n) {
  node[n].tail.checkpointed = node[n].tail.checkpointed | node[n].tail.done;
  commit_log(n)
}

inline start_flush() {
  flush_writes = node[primary].tail.recorded;
  barrier_writes = flush_writes; later_writes = 0
}

#define write_steps(w) \
  :: d_step { mode == MIRRORING && n == secondary && (in_flight & ~node[n].tail.recorded & (BIT(w + 1) - 1)) == BIT(w) -> \
       record_write(n, w); received = received | BIT(w) } \
  :: d_step { can_apply(n, w) -> write_image(n, w, w); \
       node[n].executable = node[n].executable & ~BIT(w); node[n].tail.done = node[n].tail.done | BIT(w) } \
  :: d_step { mode == MIRRORING && n == primary && (in_flight & node[0].tail.done & node[1].tail.done & BIT(w)) -> \
       in_flight = in_flight & ~BIT(w); received = received & ~BIT(w); observe_acknowledgement(w) } \
  :: d_step { mode == STANDALONE && n == primary && (in_flight & node[n].tail.done & BIT(w)) && is_durable(n, w) -> \
       in_flight = in_flight & ~BIT(w); observe_acknowledgement(w); observe_flushed_block(block_of(w), BIT(w)) }
#ifdef NO_SYNC_BEFORE_ACKNOWLEDGEMENT
#define is_durable(n, w) true
#else
#define is_durable(n, w) (node[n].tail.checkpointed & BIT(w))
#endif

/* A write that was executing when its process ended is absent, complete or torn. */
inline interrupt_write(n, w) {
  if
  :: can_apply(n, w) -> write_image(n, w, w)
  :: can_apply(n, w) -> write_image(n, w, TORN_WRITE)
  :: true
  fi
}

/* Each block keeps any version since the last sync, or a mixture of them. */
inline lose_cached_block(n, b) {
  if
  :: node[n].unsynced & writes_to(b) ->
     if
     :: node[n].image[b] = node[n].media[b]
     :: node[n].image[b] = TORN_CACHE
     :: node[n].unsynced & writes_to(b) & BIT(1) -> node[n].image[b] = 1
     :: node[n].unsynced & writes_to(b) & BIT(2) -> node[n].image[b] = 2
     :: node[n].unsynced & writes_to(b) & BIT(3) -> node[n].image[b] = 3
     :: true
     fi
  :: else
  fi;
  observe_block_cache_loss(n, b)
}

inline lose_cache(n) {
  lose_cached_block(n, 0); lose_cached_block(n, 1); sync_image(n)
}

inline count_fault(n) {
  fault_count++;
  if :: is_listed(n) -> mode = DISCONNECTED :: else fi
}

inline end_process(n) {
  interrupt_write(n, 1); interrupt_write(n, 2); interrupt_write(n, 3); interrupt_write(n, 4);
  node[n].executable = 0;
  count_fault(n)
}

inline damage_block(n, b) {
  has_damage = 1; damaged_block = b; damaged_content = node[n].image[b];
  node[n].image[b] = DAMAGED; node[n].media[b] = DAMAGED; node[n].unsynced = node[n].unsynced & ~writes_to(b)
}

#define get_done_checksum(n, b) (node[n].tail.done & writes_to(b) -> newest(node[n].tail.done & writes_to(b)) : table[b])
#define matches_log(n, b) (!(open_records(n) & node[n].tail.done & writes_to(b)) || node[n].image[b] == get_done_checksum(n, b) || \
  (unfinished_records(n) & BIT(node[n].image[b])))
#ifdef NO_PEER_AFTER_REBOOT
#define is_up_to_date(n) (!failed_sync(n) && !unconfirmed_sync(n))
#else
#define is_up_to_date(n) (!may_have_lost_cache(n))
#endif
#define can_fail (fault_count < FAULT_COUNT)

active [2] proctype Replica() {
  byte n = _pid;
end:
  do
  /* The range lock admits one write per block. */
  :: d_step { is_serving && n == primary && write_count < WRITE_COUNT && !(in_flight & writes_to(block_of(next_write))) ->
       write_count++; in_flight = in_flight | BIT(write_count);
       record_write(n, write_count); observe_submission(write_count) }
  write_steps(1)
  write_steps(2)
  write_steps(3)
  write_steps(4)

  /* A flush. The image and the log are synced, and the checkpoint enters only the tail. */
  :: d_step { is_serving && n == primary && !flush_writes && open_records(n) -> start_flush() }
  :: d_step { can_sync(n) ->
#ifdef NO_SECONDARY_SYNC
       if :: n == primary -> sync_image(n) :: else fi;
#else
       sync_image(n);
#endif
#ifndef NO_LOG_SYNC
       commit_log(n);
#endif
       node[n].is_flush_synced = 1 }
  :: d_step { is_serving && n == primary && node[n].is_flush_synced && !node[n].is_flush_released &&
       (mode == STANDALONE || node[secondary].is_flush_synced && !(flush_writes & in_flight)) ->
       node[n].is_flush_released = 1; node[n].tail.checkpointed = flush_writes;
       if
       :: mode == STANDALONE -> end_flush()
       :: else -> observe_flushed_block(0, flush_writes); observe_flushed_block(1, flush_writes)
       fi }
  :: d_step { mode == MIRRORING && n == secondary && node[primary].is_flush_released ->
       node[n].tail.checkpointed = flush_writes; end_flush() }

  /* Recovery. A node syncs before its swap, and adopts content only after it. */
  :: d_step { mode != MIRRORING && n == primary -> merge() }
  :: d_step { node[n].has_unconfirmed_sync && matches_log(n, 0) && matches_log(n, 1) -> node[n].has_unconfirmed_sync = 0 }
  :: d_step { mode == DISCONNECTED && listed == BOTH && is_up_to_date(n) ->
       abandon_requests(); primary = n;
#ifdef NO_ADOPTION_AFTER_SWAP
       adopt_content();
#endif
#ifndef NO_SYNC_BEFORE_SWAP
       sync_image(n);
#endif
#ifdef NO_CHECKPOINT_AFTER_SWAP
       checkpoint_alone(n);
#endif
       commit_log(n); mode = EXCLUDING }
  /* The logged sync counts as a checkpoint once the node is listed alone. */
  :: d_step { mode == EXCLUDING && n == primary -> listed = BIT(n); checkpoint_alone(n); mode = DISCONNECTED }
  :: d_step { mode == DISCONNECTED && listed == BIT(n) -> abandon_requests(); adopt_content(); mode = STANDALONE }

  /* Faults. Each ends the connection. */
#ifndef POWER_LOSS_ONLY
  :: d_step { can_fail && mode == MIRRORING && n == primary -> count_fault(n) }
  :: atomic { can_fail && is_listed(n) ->
       if
       :: can_sync(n) -> node[n].has_unconfirmed_sync = 1; if :: lose_cache(n) :: true fi
       :: true
       fi;
       end_process(n) }
  :: atomic { can_fail && can_sync(n) -> lose_cache(n); node[n].has_failed_sync = 1; count_fault(n) }
#endif
  /* A commit of another volume, or of a flush in progress, may have included the tail. */
  :: atomic { can_fail ->
       end_process(n); lose_cache(n);
       if :: commit_log(n) :: true fi;
       node[n].tail.recorded = node[n].durable.recorded; node[n].tail.done = node[n].durable.done;
       node[n].tail.checkpointed = node[n].durable.checkpointed;
       node[n].has_lost_tail = 1; node[n].has_failed_sync = 0; node[n].has_unconfirmed_sync = 0 }
#ifdef GROUP_COMMIT
  :: d_step { is_serving -> commit_log(n) }
#endif
#ifdef DAMAGE
  :: d_step { !has_damage -> damage_block(n, 0) }
  :: d_step { !has_damage -> damage_block(n, 1) }
#endif
  od
}
