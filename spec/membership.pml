/* A Spin model of twindisk's membership, write path, leases and resync. README.md
 * lists the configurations and switches. Each NO_ switch removes one rule.
 *
 * There is no time: a timeout may fire at any moment, and a step that is never
 * scheduled is a pause, a cut link or a witness outage. */

#include "state.pml"

#define peer (1 - self)
#define next_block (1 << write_count)

#ifdef NO_COPY_ORDERING
#define overlaps(first, second) false
#else
#define overlaps(first, second) ((first) & (second))
#endif

#if defined(OLD_DISK) && !defined(NO_WITNESS_CHECKPOINT)
#define witness_exposes(n) ((n) == backup_node && number_at_witness > number_on_disk)
#else
#define witness_exposes(n) false
#endif
#if defined(OLD_DISK) && !defined(NO_PEER_CHECKPOINT)
#define peer_exposes (number_at_peer > number_on_disk)
#else
#define peer_exposes false
#endif

active [2] proctype Node() {
  byte self = _pid;
end:
  do
  /* A write: submit, send, Received, both disk writes, acknowledgement. */
  :: d_step { (mirrors(self) || serves_alone(self)) && is_idle(self) && write_count < WRITE_COUNT
       && !overlaps(next_block, copy_blocks) ->
       current_write[self] = next_block; in_doubt[self] = in_doubt[self] | next_block; write_count++ }
  /* On a new session this step is the replay. */
  :: d_step { mirrors(self) && current_write[self] && !is_write_sent -> is_write_sent = 1 }
  :: d_step { is_secondary(self) && is_write_sent && !is_received && current_write[peer] ->
       received_write = current_write[peer]; in_doubt[self] = in_doubt[self] | received_write; is_received = 1 }
  :: d_step { is_secondary(self) && received_write ->
       disk[self] = disk[self] | received_write; received_write = 0; is_written = 1 }
  :: d_step { (current_write[self] & ~disk[self]) && (serves_alone(self) || mirrors(self)
#ifndef NO_WAIT_FOR_RECEIVED
       && is_received
#endif
       ) -> disk[self] = disk[self] | current_write[self] }
  :: d_step { mirrors(self) && (current_write[self] & disk[self]) && is_written ->
       /* While the peer could not take over, the local copy must be durable. */
       if
       :: is_sole(self)
#ifndef NO_SYNC_DURING_RESYNC
          || phase != SYNCED
#endif
          -> durable[self] = disk[self]
       :: else
       fi;
       acknowledged = acknowledged | current_write[self];
       current_write[self] = 0; is_write_sent = 0; is_received = 0; is_written = 0 }
  :: d_step { serves_alone(self) && (current_write[self] & disk[self]) ->
#ifndef NO_DEGRADED_SYNC
       durable[self] = disk[self];
#endif
       acknowledged = acknowledged | current_write[self]; current_write[self] = 0 }

  /* A flush, and a background sync. */
#ifdef FLUSHES
  :: d_step { mirrors(self) && is_idle(self) && (acknowledged & disk[self] & ~flushed) ->
       current_flush[self] = acknowledged & disk[self] }
  :: d_step { is_secondary(self) && current_flush[peer] && !is_flush_done ->
#ifndef NO_SECONDARY_FLUSH
       durable[self] = disk[self];
#endif
       is_flush_done = 1 }
  :: d_step { current_flush[self] && is_flush_done ->
       durable[self] = disk[self]; flushed = flushed | current_flush[self]; current_flush[self] = 0; is_flush_done = 0 }
  :: d_step { serves_alone(self) && is_idle(self) && (acknowledged & disk[self] & ~flushed) ->
       durable[self] = disk[self]; flushed = flushed | (acknowledged & disk[self]) }
#endif
  :: d_step { durable[self] != disk[self] -> durable[self] = disk[self] }

#ifdef LEASES
  /* The drift margin makes the primary's lease expire before the secondary's wait ends. */
  :: d_step { both_connected && mirrors(self) && !holds_lease[self] -> holds_lease[self] = 1; granted_lease[peer] = 1 }
  :: d_step { holds_lease[self] -> holds_lease[self] = 0 }
  :: d_step { granted_lease[self] && !holds_lease[peer] -> granted_lease[self] = 0 }
#endif

  /* Exclusion: read the witness, wait out the lease, seal, swap. A secondary that
   * is the source of a resync is complete, so it may do this at any time. */
  :: d_step { connected[self] -> disconnect(self) }
  :: d_step { !connected[self] && in_sync[self] == BOTH && !pending[self]
       && !inconsistent[self] && !witness_exposes(self)
#ifndef NO_COMPLETENESS
       && (complete[self] || sealed[self])
#endif
#ifndef NO_LEASE_WAIT
       && (is_primary(self) || !granted_lease[self])
#endif
       ->
#ifndef NO_SEAL_SYNC
       durable[self] = disk[self];
#endif
       sealed[self] = 1; pending[self] = EXCLUSION; send_swap(self, ONLY(self)) }
  /* A clean shutdown seals and sends no swap. */
  :: d_step { complete[self] && !connected[self] && in_sync[self] == BOTH && !pending[self] ->
       durable[self] = disk[self]; sealed[self] = 1; crash(self) }

  /* The rejoin swap may land after another resync has made the peer inconsistent again. */
  :: d_step { mirrors(self) && phase == SYNCED && is_sole(self) && !pending[self] ->
       pending[self] = REJOIN; send_swap(self, REJOIN_SWAP) }
#ifdef NO_TERM_INCREMENT
  :: d_step { needs_increment[self] -> needs_increment[self] = 0 }
#endif

  /* Reading the witness. */
  :: d_step { witness_exposes(self) -> mark_old() }
  :: d_step { !witness_exposes(self) && witness_term > term[self] ->
       adopt_record(self, witness_term, witness_primary, witness_in_sync) }
  :: d_step { !witness_exposes(self) && witness_term == term[self] && is_sole(self)
       && !complete[self] && !inconsistent[self] -> complete[self] = 1 }
#ifdef NO_HIGHER_TERM_TO_RESOLVE
  :: d_step { witness_term == term[self] && pending[self] -> pending[self] = 0 }
#endif

  /* Crashes and power losses, in any number. */
#define unsynced (disk[self] ^ durable[self])
  :: d_step { crash(self) }
#ifndef OLD_DISK
  :: d_step { lose_power(self, 0) }
  :: d_step { (unsynced & 1) -> lose_power(self, 1) }
  :: d_step { (unsynced & 2) -> lose_power(self, 2) }
  :: d_step { (unsynced & 3) == 3 -> lose_power(self, 3) }
#if WRITE_COUNT > 2
  :: d_step { (unsynced & 4) -> lose_power(self, 4) }
  :: d_step { (unsynced & 5) == 5 -> lose_power(self, 5) }
  :: d_step { (unsynced & 6) == 6 -> lose_power(self, 6) }
  :: d_step { unsynced == 7 -> lose_power(self, 7) }
#endif
#endif
  od
}

#ifdef NO_TERM_INCREMENT
#define needs_new_term(n) (term[n] == witness_term && pending[n])
#else
#define needs_new_term(n) (term[n] == witness_term && (pending[n] || needs_increment[n]))
#endif

inline commit_swap(swap) {
  witness_term++;
  renumber_terms();
#ifdef NO_COMPARE_AND_SWAP
  swaps_in_flight = swaps_in_flight & ~swap
#else
  swaps_in_flight = 0
#endif
}

active proctype Witness() {
end:
  do
  :: d_step { swaps_in_flight & ONLY(0) -> witness_primary = 0; witness_in_sync = ONLY(0); commit_swap(ONLY(0)) }
  :: d_step { swaps_in_flight & ONLY(1) -> witness_primary = 1; witness_in_sync = ONLY(1); commit_swap(ONLY(1)) }
  :: d_step { swaps_in_flight & REJOIN_SWAP -> witness_in_sync = BOTH; commit_swap(REJOIN_SWAP) }
  /* A no-op swap resolves a pending swap, or ends the term of a lifted seal. */
  :: d_step { needs_new_term(0) || needs_new_term(1) -> commit_swap(0) }
  od
}

#include "session.pml"
#ifdef OLD_DISK
#include "old_disk.pml"
#endif
#include "properties.pml"
