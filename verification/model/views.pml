/*
 * View change and recovery on three servers. README.md gives the bounds and the abstractions.
 *
 * A view's active writes two entries at most: the marker that opens the view, and a record. Each
 * entry is one bit, ordered by view, and a log is the set of its entries. So the more advanced of
 * two logs is the greater number, and what they share is their intersection.
 *
 * With -DHOLDING, a mirror also reports entries that it has only in memory, and the active applies
 * those at once. handoffs.pml builds on what that keeps.
 */

#ifndef LAST_VIEW
#define LAST_VIEW 3 /* 2, 3 or 4 */
#endif
#ifndef RECORDS
#define RECORDS 1
#endif

#define MARKER(v) (1 << (2 * (v)))
#define RECORD(v) (2 << (2 * (v)))
#define ALL_MARKERS 21845 /* 0x5555 */
#define HOLDS(log, entries) (((log) & (entries)) == (entries))
#define OWNER(v) ((v) % 3)
#define FORCED(who) (who.log & ~who.unforced)

/* A server numbers its two peers 0 and 1, and is peer 1 - p to its peer p. */
#define me servers[self]
#define peer(p) servers[(self + 1 + (p)) % 3]
#define leader servers[OWNER(me.view)]

mtype = { FOLLOWER, CANDIDATE, ACTIVE };

typedef Server {
  /* On disk, except for what is in `unforced`. */
  short log = MARKER(0);
  byte view;             /* the highest view promised */
  bool badDisk;          /* lost or rolled back, and not yet mended; no server can see this */

  mtype role = FOLLOWER;
  short unforced;        /* entries that a crash may yet take */
  short applied;         /* held entries that this process has applied as an active */
  bool awaited[2];       /* a candidate's canvass can still reach that peer */
  bool voted[2];         /* a candidate has the vote of that peer's present process */

  bool good = true;
  bool vouchedFor = true;
  bool answered[2];      /* until vouched for: it has heard that peer in good standing */
  short olderRecords     /* until good: the records written before this process started */
};

Server servers[3];
short streams[LAST_VIEW + 1]; /* each view's log, as far as its active has sent it */
short records;                /* every record written */
byte recordCount;
short saved = MARKER(0);
short held;                   /* entries that an active and a good mirror have had in memory */
short fullVotes;              /* the markers of views that all three elected */
byte crashes;                 /* counted up to two */

/* Each flag puts one unsafe reading in place of the rule after its #else. */

#ifdef TRUST_DISK
#define STARTS_GOOD true
#else
#define STARTS_GOOD false
#endif

#ifdef ONE_ANSWER
#define ANSWERS_SUFFICE (me.answered[0] || me.answered[1])
#else
#define ANSWERS_SUFFICE (me.answered[0] && me.answered[1])
#endif

#ifdef EARLY_STANDING
#define CAUGHT_UP true
#else
#define CAUGHT_UP HOLDS(FORCED(me), MARKER(me.view) | (RECORD(me.view) & me.olderRecords))
#endif

#ifdef ANY_TWO_VOTES
#define TWO_SUFFICE(p) true
#else
#define TWO_SUFFICE(p) (me.good && peer(p).good)
#endif

#ifdef RANK_BY_VIEW_ALONE
#define NOT_BEHIND(p) ((me.log & ALL_MARKERS) >= (peer(p).log & ALL_MARKERS))
#elif defined(RANK_BY_DISK)
#define NOT_BEHIND(p) (me.log >= FORCED(peer(p)))
#else
#define NOT_BEHIND(p) (me.log >= peer(p).log)
#endif

#ifdef SAVE_BEFORE_MARKER
#define MAY_SAVE true
#else
#define MAY_SAVE HOLDS(me.log, MARKER(me.view))
#endif

#ifdef CANVASS_AGAIN
#define CANVASS_REACHES_NEW_PROCESS true
#else
#define CANVASS_REACHES_NEW_PROCESS false
#endif

#ifdef TWO_BAD_DISKS
#define MAY_LOSE_DISK true
#else
#define MAY_LOSE_DISK (!peer(0).badDisk && !peer(1).badDisk)
#endif

#ifdef HOLD_WHILE_RECOVERING
#define MAY_REPORT true
#else
#define MAY_REPORT me.good
#endif

inline checkNothingIsLost() {
  assert(HOLDS(me.log, saved) || HOLDS(peer(0).log, saved) || HOLDS(peer(1).log, saved))
}

inline resign(who) {
  who.role = FOLLOWER;
#ifndef HOLDING
  who.unforced = 0;
#endif
  who.awaited[0] = false;
  who.awaited[1] = false;
  who.voted[0] = false;
  who.voted[1] = false
}

inline promise(who, newView) {
  if
  :: newView > who.view ->
     who.view = newView;
     who.olderRecords = who.olderRecords & -MARKER(newView); /* no others matter now */
     resign(who)
  :: else
  fi
}

/* Recovery */

inline vouchFor(who) {
  who.vouchedFor = true;
  who.answered[0] = false;
  who.answered[1] = false
}

inline becomeGood() {
  vouchFor(me);
  me.good = true;
  me.badDisk = false;
  me.olderRecords = 0
}

#define MAY_HEAR(p) (!me.vouchedFor && !me.answered[p] && peer(p).good)

inline hear(p) {
  promise(me, peer(p).view);
  me.answered[p] = true;
  if
  :: ANSWERS_SUFFICE -> vouchFor(me)
  :: else
  fi
}

/* Elections. A server that is not good canvasses only peers whose views it has heard. */

#define WOULD_VOTE(p, v) (peer(p).view <= (v) && NOT_BEHIND(p))
#define MAY_STAND(p, v) \
  (OWNER(v) == self && (v) > me.view && WOULD_VOTE(p, v) && \
   (me.good || ((v) > peer(0).view && (v) > peer(1).view)))

inline standWithVoteOf(p, v) {
  promise(me, v);
  promise(peer(p), v);
  me.role = CANDIDATE;
  me.voted[p] = true;
  me.awaited[1 - p] = true
}

#define LOST (held & (MARKER(me.view) - 1) & ~me.log)

/* A held entry is lost only in two crashes, and then a view that all three elected says so. */
inline checkHeldEntries() {
  assert(LOST == 0 || (crashes == 2 && (me.log & fullVotes) > LOST))
}

inline win() {
  assert(streams[me.view] == 0);                            /* a view has one active */
  assert(saved >= MARKER(me.view) || HOLDS(me.log, saved)); /* it has what earlier views saved */
  resign(me);
  becomeGood();
  me.role = ACTIVE;
  me.unforced = MARKER(me.view);
  me.log = me.log | MARKER(me.view);
  streams[me.view] = me.log;
  checkHeldEntries()
}

inline winWithLastVoteOf(p) {
  promise(peer(p), me.view);
  vouchFor(peer(p));
  if
  :: me.voted[1 - p] -> vouchFor(peer(1 - p))
  :: else
  fi;
#ifdef HOLDING
  fullVotes = fullVotes | MARKER(me.view);
#endif
  win()
}

/* The log */

inline append() {
  recordCount++;
  records = records | RECORD(me.view);
  me.unforced = me.unforced | RECORD(me.view);
  me.log = me.log | RECORD(me.view);
  streams[me.view] = me.log
}

#define MAY_FOLLOW(v) (me.vouchedFor && streams[v] != 0 && OWNER(v) != self && (v) >= me.view)
#define MISSING(v) (streams[v] & ~me.log)
#define NEXT(v) (MISSING(v) & -MISSING(v))

/* Drops what the view's log contradicts, or else takes its next entry. */
inline follow(v) {
  promise(me, v);
#ifdef HOLDING
  me.unforced = (HOLDS(streams[v], me.log) -> me.unforced | NEXT(v) : me.unforced & streams[v]);
#endif
  me.log = (HOLDS(streams[v], me.log) -> me.log | NEXT(v) : me.log & streams[v]);
  checkNothingIsLost();
  assert(HOLDS(me.log, me.applied)); /* no process has to undo what it has applied */
  if
  :: me.good || CAUGHT_UP -> becomeGood()
  :: else
  fi
}

#define MAY_CONFIRM \
  (me.good && me.role == FOLLOWER && leader.role == ACTIVE && leader.view == me.view && \
   me.unforced == 0 && HOLDS(leader.log, me.log) && MAY_SAVE)

inline confirm() {
  assert(HOLDS(me.log, saved) || HOLDS(saved, me.log)); /* one saved entry at each position */
  saved = saved | me.log;
  leader.unforced = leader.unforced & ~me.log
}

/* The report may come after the mirror has voted, since the vote counted what it reports. */
#define MAY_HOLD(p) \
  (MAY_REPORT && peer(p).role == ACTIVE && HOLDS(peer(p).log, me.log) && \
   HOLDS(me.log, MARKER(peer(p).view)))

inline hold(p) {
  assert(HOLDS(me.log, saved) || HOLDS(saved, me.log));
  held = held | me.log;
  peer(p).applied = me.log | peer(p).applied
}

/* Faults */

inline breakLink(p) {
  me.answered[p] = false;
  peer(p).voted[1 - p] = false;
  peer(p).awaited[1 - p] = peer(p).awaited[1 - p] && CANVASS_REACHES_NEW_PROCESS
}

inline restartWith(diskLog) {
  me.log = diskLog;
  checkNothingIsLost();
  resign(me);
  me.unforced = 0;
  me.applied = 0;
#ifdef HOLDING
  crashes = (crashes == 0 -> 1 : 2);
#endif
  breakLink(0);
  breakLink(1);
  me.good = STARTS_GOOD;
  me.vouchedFor = STARTS_GOOD;
  me.olderRecords = records & -MARKER(me.view)
}

/* The disk comes back with any log that there has ever been, and no promise beyond that log. */
inline rollBackTo(v, oldLog) {
  me.badDisk = true;
  me.view = v;
  restartWith(oldLog)
}

inline stepsInView(v) {
  if
  :: d_step { MAY_STAND(0, v) -> standWithVoteOf(0, v) }
  :: d_step { MAY_STAND(1, v) -> standWithVoteOf(1, v) }
  :: d_step { MAY_STAND(0, v) && TWO_SUFFICE(0) -> standWithVoteOf(0, v); win() }
  :: d_step { MAY_STAND(1, v) && TWO_SUFFICE(1) -> standWithVoteOf(1, v); win() }
  :: d_step { MAY_FOLLOW(v) -> follow(v) }
  :: d_step { MAY_LOSE_DISK && streams[v] != 0 -> rollBackTo(v, streams[v] & ~RECORD(v)) }
  :: d_step { MAY_LOSE_DISK && HOLDS(streams[v], RECORD(v)) -> rollBackTo(v, streams[v]) }
  fi
}

/* A crash can take the log's last entry alone, if that is an unforced record. */
#define LAST_UNFORCED (me.log < MARKER(me.view) -> 0 : me.unforced & RECORD(me.view))

proctype server(byte self) {
  do
  :: d_step { MAY_HEAR(0) -> hear(0) }
  :: d_step { MAY_HEAR(1) -> hear(1) }
  :: d_step { me.awaited[0] && WOULD_VOTE(0, me.view) -> winWithLastVoteOf(0) }
  :: d_step { me.awaited[1] && WOULD_VOTE(1, me.view) -> winWithLastVoteOf(1) }
  :: d_step { me.role == ACTIVE && recordCount < RECORDS && me.log < RECORD(me.view) -> append() }
  :: d_step { MAY_CONFIRM -> confirm() }
  :: d_step { restartWith(me.log) }
  :: d_step { me.unforced != 0 -> restartWith(me.log & ~LAST_UNFORCED) }
  :: d_step { me.unforced != 0 -> restartWith(me.log & ~me.unforced) }
#ifdef HOLDING
  :: d_step { MAY_HOLD(0) -> hold(0) }
  :: d_step { MAY_HOLD(1) -> hold(1) }
  :: d_step { me.role != ACTIVE && me.unforced != 0 -> me.unforced = me.unforced & (me.unforced - 1) }
#endif
  :: stepsInView(0)
  :: stepsInView(1)
  :: stepsInView(2)
#if LAST_VIEW >= 3
  :: stepsInView(3)
#endif
#if LAST_VIEW >= 4
  :: stepsInView(4)
#endif
  od
}

init {
  atomic {
    servers[0].role = ACTIVE;
    streams[0] = MARKER(0);
    run server(0);
    run server(1);
    run server(2)
  }
}
