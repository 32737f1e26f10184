/* The state of the membership model, and the operations that several steps share.
 * Write k sets block k, so a disk or a set of writes is a bit mask. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#define ALL_BLOCKS ((1 << WRITE_COUNT) - 1)

/* Sets of nodes. */
#define ONLY(n) (1 << (n))
#define BOTH 3

/* Pending swaps. */
#define EXCLUSION 1
#define REJOIN 2

/* Bits of swaps_in_flight. The exclusion that node n sends is ONLY(n). */
#define REJOIN_SWAP 4

/* Phases of a session. */
#define SYNCED 0
#define SOURCE_CHOSEN 1
#define SOURCE_SYNCED 2
#define COPYING 3
#define COPIED 4

/* The witness. swaps_in_flight holds the swaps that can still succeed. Each may
 * land at any later time, so its sender cannot rely on an error or a timeout. */
byte witness_term = 1, witness_primary = 0, witness_in_sync = BOTH;
byte swaps_in_flight;

/* The durable state of each node. */
byte term[2] = 1, primary[2] = 0, in_sync[2] = BOTH, pending[2];
bit sealed[2], inconsistent[2], rebooted[2];
bit needs_increment[2];         /* a seal was lifted in this term */
byte disk[2];             /* what a read returns */
#ifdef OLD_DISK
/* To bound the search, disks are write-through, so a power loss is only a crash. */
#define durable disk
#else
byte durable[2];          /* what a power loss must keep */
#endif

/* The volatile state of each node. */
bit complete[2] = 1, connected[2] = 1;
bit can_replay[2] = 1;    /* the primary has not restarted since its last resync */
byte in_doubt[2];         /* in-doubt and dirty blocks; all blocks after a restart */
byte current_write[2];    /* the primary's unacknowledged write */
byte current_flush[2];    /* the writes that the primary's flush covers */
bit holds_lease[2];       /* the primary's lease has not expired */
bit granted_lease[2];     /* the secondary is waiting a lease out */

/* The session. Each node notices its end separately. */
byte phase = SYNCED, source;
byte copy_blocks, copy_data; /* a resync copy that is read and not yet written */
byte received_write;         /* in the secondary's memory */
bit is_write_sent, is_received, is_written, is_flush_done;

/* One backup of one node's disk. Checkpoint numbers are only compared with the
 * backup's, so a bit represents each: 0 is the backup's or lower, and 1 is higher. */
#define NO_BACKUP 0
#define BACKUP_TAKEN 1
#define BACKUP_RESTORED 2
#define backup_node 0 /* A failover reaches the symmetric cases. */
byte backup_status;
byte backup_disk, backup_term, backup_primary, backup_in_sync, backup_pending;
bit backup_sealed, backup_inconsistent;
bit number_on_disk, number_at_peer, number_at_witness;
bit is_old;                          /* backup_node needs a full comparison */
byte checkpoint_step, checkpoint_blocks;

/* History, which no node can read. */
byte write_count, acknowledged, flushed;
byte lost_cache;                     /* the nodes that ever lost power */
bit is_restore_uncovered;            /* no completed checkpoint covers a write that the backup lacks */
bit is_disk_stale;                   /* backup_node was restored and has not caught up */

#define is_primary(n) (primary[n] == (n))
#define is_sole(n) (in_sync[n] == ONLY(n))
#define is_listed(n) (in_sync[n] & ONLY(n))
#define is_idle(n) (!current_write[n] && !current_flush[n])
#define both_connected (connected[0] && connected[1])
#define both_disconnected (!connected[0] && !connected[1])
#define is_synced (both_connected && phase == SYNCED)
#define is_secondary(n) (connected[n] && !is_primary(n))
#define serves_alone(n) (!connected[n] && is_sole(n) && !pending[n] && complete[n] && !inconsistent[n])
/* A primary serves during a resync only if it is the source. */
#define mirrors(n) (connected[n] && is_primary(n) && (phase == SYNCED || (phase >= COPYING && source == (n))))
#define serves(n) (serves_alone(n) || (both_connected && mirrors(n)))

/* Only the order of terms matters. Closing the gaps between them keeps the state
 * space finite without bounding the number of swaps. */
byte gap;
inline renumber_terms() {
  for (gap : 1 .. 4) {
    if
    :: term[0] != 5 - gap && term[1] != 5 - gap && backup_term != 5 - gap && witness_term != 5 - gap ->
       term[0] = term[0] - (term[0] > 5 - gap);
       term[1] = term[1] - (term[1] > 5 - gap);
       backup_term = backup_term - (backup_term > 5 - gap);
       witness_term = witness_term - (witness_term > 5 - gap)
    :: else
    fi
  };
  gap = 0
}

/* Ends the session at node n. A secondary first writes what it has received. A
 * primary keeps current_write, to replay it or to finish it alone. */
inline disconnect(n) {
  if :: is_secondary(n) -> disk[n] = disk[n] | received_write; received_write = 0 :: else fi;
  connected[n] = 0;
  current_flush[n] = 0;
  complete[n] = complete[n] && is_listed(n);
  if
  :: !connected[0] && !connected[1] ->
     phase = SYNCED; source = 0; copy_blocks = 0; copy_data = 0; received_write = 0;
     is_write_sent = 0; is_received = 0; is_written = 0; is_flush_done = 0;
     checkpoint_step = 0; checkpoint_blocks = 0
  :: else
  fi
}

/* Node n durably adopts a record of a higher term, which resolves its swap and voids its seal. */
inline adopt_record(n, new_term, new_primary, new_in_sync) {
  if
  :: primary[n] != new_primary || (new_in_sync != BOTH && in_sync[n] == BOTH) -> disconnect(n)
  :: else
  fi;
  if :: primary[n] != new_primary -> current_write[n] = 0; holds_lease[n] = 0 :: else fi;
  term[n] = new_term; primary[n] = new_primary; in_sync[n] = new_in_sync;
  pending[n] = 0; needs_increment[n] = 0;
  sealed[n] = 0;
  complete[n] = complete[n] && (is_listed(n) || connected[n]);
  renumber_terms()
}

inline send_swap(n, swap) {
#ifdef NO_COMPARE_AND_SWAP
  swaps_in_flight = swaps_in_flight | swap
#else
  if :: term[n] == witness_term -> swaps_in_flight = swaps_in_flight | swap :: else fi
#endif
}

/* The node that lifts its seal must make the no-op swap, since its peer may never
 * learn of the seal. The debt is tracked only for a seal that the backup holds. */
inline lift_seal(n) {
  needs_increment[n] = needs_increment[n] || (sealed[n] && n == backup_node && backup_sealed);
#ifndef NO_SEAL_CLEARING
  sealed[n] = 0;
#endif
  skip
}

/* The node restarts at once. Its downtime is a period in which it takes no step. */
inline crash(n) {
  if :: !is_primary(n) -> received_write = 0 :: else fi;
  disconnect(n);
  complete[n] = 0; can_replay[n] = 0; in_doubt[n] = ALL_BLOCKS; current_write[n] = 0;
  holds_lease[n] = 0;
#if defined(LEASES) && !defined(NO_LEASE_WAIT_AFTER_RESTART)
  granted_lease[n] = !is_primary(n);
#else
  granted_lease[n] = 0;
#endif
#ifdef NO_DURABLE_REJOIN
  if :: pending[n] == REJOIN -> pending[n] = 0 :: else fi;
#endif
  skip
}

/* The unsynced content of the blocks in kept survives. */
inline lose_power(n, kept) {
  crash(n);
  disk[n] = (disk[n] & kept) | (durable[n] & ~kept);
  durable[n] = disk[n];
  rebooted[n] = 1;
  lost_cache = lost_cache | ONLY(n)
}

inline mark_old() {
  disconnect(backup_node);
  complete[backup_node] = 0; inconsistent[backup_node] = 1; current_write[backup_node] = 0;
  lift_seal(backup_node);
  is_old = 1; number_on_disk = 1
}
