/* The state of the recovery model: one volume of two blocks, on two nodes. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 3
#endif
#ifndef FAULT_COUNT
#define FAULT_COUNT 2
#endif

/* Sets of nodes, blocks, writes and contents are bit masks. */
#define BIT(i) (1 << (i))
#define BOTH 3

/* Odd writes go to block 0 and even writes to block 1: W1(x), W2(y), W3(x), W4(y). */
#ifdef ONE_BLOCK
#define block_of(w) 0
#define writes_to(b) ((b) == 0 -> 30 : 0)
#else
#define block_of(w) (((w) + 1) % 2)
#define writes_to(b) ((b) == 0 -> 10 : 20)
#endif
#define newest(set) ((set) & 16 -> 4 : ((set) & 8 -> 3 : ((set) & 4 -> 2 : ((set) & 2 -> 1 : 0))))

/* A block's content is 0 at first, the number of a write, or one of these.
 * A checksum is modelled as the content that it matches. */
#define TORN_WRITE 5 /* sectors of an interrupted write and of the version before it */
#define TORN_CACHE 6 /* sectors of any versions since the last sync */
#define DAMAGED 7

typedef Log {
  byte recorded, done;
  byte checkpointed /* writes that every listed node has synced */
}

typedef Node {
  byte image[2];   /* what a read returns */
  byte media[2];   /* the content at the last sync */
  byte unsynced;   /* the writes since the last sync */
  Log tail;        /* the durable log followed by the volatile tail */
  Log durable;
  byte executable; /* the writes that this process may still apply */
  bit has_intent;  /* one intent region covers both blocks */
  bit has_lost_tail, has_failed_sync, has_unconfirmed_sync;
  bit is_flush_synced, is_flush_released
}
Node node[2];

#define DISCONNECTED 0
#define MIRRORING 1
#define EXCLUDING 2 /* the primary has synced, and its swap may land */
#define STANDALONE 3
byte mode = MIRRORING, primary = 0, listed = BOTH;

byte table[2];      /* the checksums of the last merge or adoption */
byte dirty_blocks;  /* blocks that an excluded node may lack */
byte failed_blocks; /* blocks whose last decision was no-good-copy */

byte write_count, fault_count;
byte in_flight;     /* submitted and not acknowledged */
byte received;      /* writes whose Received reached the primary */
byte flush_writes;  /* the writes before the flush in progress, or 0 */

#define is_listed(n) (listed & BIT(n))
#define open_records(n) (node[n].tail.recorded & ~node[n].tail.checkpointed)
#define unfinished_records(n) (open_records(n) & ~node[n].tail.done)

inline commit_log(n) {
  node[n].durable.recorded = node[n].tail.recorded;
  node[n].durable.done = node[n].tail.done;
  node[n].durable.checkpointed = node[n].tail.checkpointed
}

inline sync_image(n) {
  node[n].media[0] = node[n].image[0]; node[n].media[1] = node[n].image[1]; node[n].unsynced = 0
}

inline clear_log(n) {
  node[n].tail.recorded = 0; node[n].tail.done = 0; node[n].tail.checkpointed = 0;
  commit_log(n);
  node[n].has_intent = 0; node[n].has_lost_tail = 0; node[n].has_failed_sync = 0; node[n].has_unconfirmed_sync = 0
}

inline end_flush() {
  flush_writes = 0;
  node[0].is_flush_synced = 0; node[1].is_flush_synced = 0;
  node[0].is_flush_released = 0; node[1].is_flush_released = 0
}

/* Unfinished requests are abandoned. Executing one again is a new write. */
inline abandon_requests() {
  in_flight = 0; received = 0; node[0].executable = 0; node[1].executable = 0;
  end_flush()
}
