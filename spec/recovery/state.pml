/* The state of the recovery model: one volume on two nodes. */

#ifdef THREE_WRITE_SCENARIO
#define WRITE_COUNT 3
#define BLOCK_COUNT 2
#endif
#if defined(OUTAGE) && !defined(FAULT_COUNT)
#define FAULT_COUNT 3
#endif
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#ifndef BLOCK_COUNT
#define BLOCK_COUNT 1
#endif
#ifndef FAULT_COUNT
#define FAULT_COUNT 2
#endif

/* Sets of nodes, blocks, positions and contents are bit masks. */
#define BIT(i) (1 << (i))
#define BOTH 3
#define LAST_BLOCK (BLOCK_COUNT - 1)
#define ALL_BLOCKS (BIT(BLOCK_COUNT) - 1)
#define up_to(position) (BIT((position) + 1) - 1)

/* Guest writes alternate between the blocks: W1(x), W2(y), W3(x). */
#define block_of_write(w) (((w) + 1) % BLOCK_COUNT)

/* A block's content is 0 at first, the number of a guest write, or one of these.
 * A checksum is modelled as the content that it matches. */
#define TORN_WRITE 5 /* sectors of an interrupted write and of the version before it */
#define TORN_CACHE 6 /* sectors of any versions since the last sync */
#define DAMAGED 7
#define UNKNOWN 8

/* The write at a position is the same in every log that has it. */
#define MAX_POSITION 14
byte last_position, sum_at[MAX_POSITION + 1];
short positions_of[2]; /* by block */
short repairs, checksums_only, rejections, log_first, unmirrored;
#define block_at(p) ((positions_of[1] >> (p)) & 1)
#define blocks_of(positions) (((positions) & positions_of[0] -> 1 : 0) | ((positions) & positions_of[1] -> 2 : 0))

/* What the entries of a write log add up to: replica.logState. */
typedef Log {
  byte table[BLOCK_COUNT];                  /* the checksums of synced writes */
  short in_flight, completed, synced;       /* records */
  short applied, unacknowledged, uncertain; /* versions, which await a comparison */
  byte dirty, rejected;                     /* block sets */
  byte unresolved;                          /* blocks whose records a reboot may have erased, until the next merge ends */
  byte marked;                              /* blocks that may hold a write that no log lists */
  byte checkpoint;
  bit has_intent;                           /* one intent region covers all blocks */
  bit is_connected = 1, has_lost_records
}
/* log[n] includes the volatile tail of node n, and log[DURABLE + n] does not. */
#define DURABLE 2
#define EMPTY_LOG 4
Log log[5];

typedef Node {
  byte image[BLOCK_COUNT];  /* what a read returns */
  byte media[BLOCK_COUNT];  /* the content at the last sync */
  byte cached[BLOCK_COUNT]; /* the contents written since then */
  byte compared, covered;   /* blocks whose comparison awaits a checkpoint, or the one in progress */
  byte unchecked;           /* blocks that the scan of an unchecked image has yet to read */
  bit is_up_to_date = 1, is_flush_synced
}
Node node[2];

#define DISCONNECTED 0
#define MERGING 1
#define MIRRORING 2
#define EXCLUDING 3 /* the primary has synced, and its swap may land */
#define STANDALONE 4
#ifdef START_DEGRADED
byte mode = STANDALONE, primary = 0, listed = BIT(0);
#else
byte mode = MIRRORING, primary = 0, listed = BOTH;
#endif

/* The primary's process. */
byte uncompared;        /* blocks that await the merge, or on a sole node a check against the log */
byte guest_position[2]; /* by block: the guest write that holds its lock */
byte repair_position;   /* the repair that holds its block's lock */
bit repair_target;
byte flush_position;    /* the flush or checkpoint in progress */
bit is_flushing, is_barrier;

/* Formats 1 to 3 changed the image before the record was durable. This is a variable, because tcc miscompiles the properties with a constant. */
#ifdef EARLIER_FORMAT
bit is_earlier_format = 1;
#else
bit is_earlier_format;
#endif

byte write_count, fault_count;
bit has_failed_read;

#define secondary (1 - primary)
#define is_listed(n) (listed & BIT(n))
#define is_connected_mode (mode == MERGING || mode == MIRRORING)
#define is_serving (is_connected_mode || mode == STANDALONE)
#define is_locked(b) (guest_position[b] || repair_position && block_at(repair_position) == (b))
#define records(n) (log[n].in_flight | log[n].completed | log[n].synced)
#define versions(n) (log[n].applied | log[n].unacknowledged | log[n].uncertain)

hidden byte i, j, newest;
hidden short selected, remaining;

/* Sets newest to the highest of positions, or 0. */
#define find_newest(positions) remaining = (positions); count_bits()
inline count_bits() {
  newest = (remaining >= 256) * 8; newest = newest + (remaining >> newest >= 16) * 4;
  newest = newest + (remaining >> newest >= 4) * 2; newest = newest + (remaining >> newest >= 2)
}

inline add_position(b, sum) {
  last_position++; assert(last_position <= MAX_POSITION);
  sum_at[last_position] = sum; positions_of[b] = positions_of[b] | BIT(last_position)
}
