/* A Spin model of the payload log of a node that serves alone: one block, its image and the ring of the group log.
 * ../README.md describes it. Each NO_ switch removes one rule. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 3
#endif
#ifndef FAULT_COUNT
#define FAULT_COUNT 3
#endif

/* A content is 0 at first, the number of a guest write, or TORN. Sets of contents are bit masks. */
#define BIT(i) (1 << (i))
#define TORN 7
#define RING_SIZE (WRITE_COUNT + FAULT_COUNT)

/* The disk. The ring's entries from stored_head to tail are replayed. */
byte ring[RING_SIZE], stored_head, tail;
byte large_writes; /* they write the image themselves */
byte logged_large_writes; /* the large writes whose entries have a payload, because the block had one */
byte media;        /* the image's content at its last sync */
byte image;        /* what a read of the image returns */

/* The process. */
byte head;         /* the entries before it are freed */
byte pending;      /* the payloads that the image does not hold durably */
byte written;      /* those of them that were written to the image */
byte guest_write;  /* the write that holds the block's lock */
bit is_recorded;   /* guest_write is large, and its record is durable */
bit may_carry;     /* a sync has failed, and no payload was carried forward since */
bit is_readmitted;

byte write_count, fault_count;

/* The oracle. */
byte valid = BIT(0); /* the contents that a read may return */
#ifndef PROPERTY
#define PROPERTY 0
#endif
/* Spin prints the expression of a failed assertion, so each has a name. */
#define check(number, name, condition) name = (PROPERTY != 0 && PROPERTY != number) || (condition); assert(name)
hidden byte reads_are_valid, readmitted_image_is_complete;

hidden byte i, newest;

inline find_newest(contents) {
  newest = 0;
  for (i : 1 .. WRITE_COUNT) { newest = ((contents) & BIT(i) -> i : newest) };
  skip
}

inline append_entry(content) { ring[tail] = content; tail++ }

inline acknowledge() { valid = BIT(guest_write); guest_write = 0; is_recorded = 0 }

#ifdef NO_REPLAY
#define is_replayed(content) false
#else
#define is_replayed(content) !(large_writes & ~logged_large_writes & BIT(content))
#endif
/* A later large write supersedes the payloads before it. */
#ifdef NO_SUPERSEDING_RECORD
#define keep_earlier_payloads pending
#else
#define keep_earlier_payloads 0
#endif
inline restart_process() {
  fault_count++; guest_write = 0; is_recorded = 0; written = 0; may_carry = 0; head = stored_head; pending = 0;
  for (i : head .. tail - 1) {
    pending = (is_replayed(ring[i]) -> BIT(ring[i]) : keep_earlier_payloads)
  };
  skip
}

#if defined(NO_PENDING_PAYLOAD_IN_READS)
#define visible_payloads 0
#elif defined(NO_PAYLOAD_IN_READS_UNTIL_SYNC)
#define visible_payloads (pending & ~ever_written)
byte ever_written;
#else
#define visible_payloads pending
#endif
#ifdef NO_SYNC_BEFORE_FREEING
#define can_free(content) (!(pending & ~written & BIT(content)))
#else
#define can_free(content) (!(pending & BIT(content)))
#endif
#ifdef NO_SYNC_BEFORE_LARGE_WRITE
#define can_record_large_write (pending == written)
#else
#define can_record_large_write (!pending)
#endif
/* The records of a pair's writes are not in the ring, so nothing would supersede a payload that is replayed. */
#if defined(NO_SYNC_BEFORE_READMISSION)
#define can_readmit true
#elif defined(NO_STORED_HEAD_BEFORE_READMISSION)
#define can_readmit (!pending && head == tail)
#else
#define can_readmit (!pending && stored_head == tail)
#endif
#ifdef NO_CARRYING_OF_NEWEST_ONLY
#define is_superseded(content) false
#else
#define is_superseded(content) (pending >> (content) > 1)
#endif
#define is_large (large_writes & BIT(guest_write))
#define can_submit (!guest_write && write_count < WRITE_COUNT)
#define can_fail (fault_count < FAULT_COUNT)

active proctype Node() {
end:
  do
  /* A small write is acknowledged once its payload is durable. It is never torn. */
  :: d_step { can_submit && !is_readmitted -> write_count++; guest_write = write_count; valid = valid | BIT(guest_write) }
  :: d_step { guest_write && !is_large && !(pending & BIT(guest_write)) ->
       append_entry(guest_write); pending = pending | BIT(guest_write); acknowledge() }

  /* A large write commits its record, and then writes the image durably. */
  :: d_step { can_submit && !is_readmitted ->
       write_count++; guest_write = write_count; large_writes = large_writes | BIT(guest_write);
       valid = valid | BIT(guest_write) | BIT(TORN) }
  :: d_step { guest_write && is_large && !is_recorded && can_record_large_write -> append_entry(guest_write); is_recorded = 1 }
  :: d_step { guest_write && is_large && !is_recorded && pending ->
       append_entry(guest_write); pending = pending | BIT(guest_write); is_recorded = 1;
#ifndef NO_REPLAY_OF_LARGE_WRITE
       logged_large_writes = logged_large_writes | BIT(guest_write)
#endif
     }
  :: d_step { is_recorded -> image = guest_write; media = guest_write; acknowledge() }

  /* The write-back of payloads. */
  :: d_step { pending != written ->
       find_newest(pending); image = newest; written = pending;
#ifdef NO_PAYLOAD_IN_READS_UNTIL_SYNC
       ever_written = ever_written | written
#endif
     }
  :: d_step { written -> media = image; pending = pending & ~written; written = 0 }
  :: d_step { head < tail && can_free(ring[head]) -> head++ }
  :: d_step { stored_head < head -> stored_head = head }
  :: d_step { may_carry && head < tail && (pending & BIT(ring[head])) ->
       if :: !is_superseded(ring[head]) -> append_entry(ring[head]) :: else fi;
       head++; may_carry = 0 }

  /* After the readmission, the pair writes in place and flushes. */
  :: d_step { !is_readmitted && !guest_write && can_readmit ->
       is_readmitted = 1; check(2, readmitted_image_is_complete, valid & BIT(media)) }
  :: d_step { can_submit && is_readmitted -> write_count++; guest_write = write_count; image = guest_write; media = guest_write; acknowledge() }

  /* A read settles an unacknowledged write. */
  :: d_step { !guest_write ->
       find_newest(visible_payloads); newest = (newest -> newest : image);
       check(1, reads_are_valid, valid & BIT(newest)); valid = BIT(newest) }

  /* A failed sync drops the written payloads, and the next sync succeeds without them. */
  :: d_step { can_fail && written ->
       fault_count++; image = media; may_carry = 1;
#ifndef NO_REWRITE_AFTER_FAILED_SYNC
       written = 0
#endif
     }
  /* A crash, and a power loss that drops or tears the unsynced content. */
  :: d_step { can_fail -> restart_process() }
  :: d_step { can_fail -> image = media; restart_process() }
  :: d_step { can_fail && (image != media || is_recorded) -> image = TORN; media = TORN; restart_process() }
  od
}
