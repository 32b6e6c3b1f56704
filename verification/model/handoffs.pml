/*
 * One lock that passes on before its batches are saved, and is granted at once after a failover.
 * README.md gives the rules, the bounds and the abstractions. views.pml checks what this assumes of
 * the log.
 *
 * The lock guards one value. A batch sets it to the batch's own number, and remembers the value
 * that its section read. The log is kept as the states that it leads to: states[0] is saved, those
 * up to states[held] are held, and the rest, up to states[end], only the active has. Copies show the
 * saved state, and a grant brings the held batches. With -DSTRIPED, a batch may be turned away.
 */

#ifndef NODES
#define NODES 2
#endif
#ifndef BATCHES
#define BATCHES 2
#endif
#ifndef TAIL
#define TAIL 2 /* the most unsaved records */
#endif

#define NONE 15
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define ALL (BIT(NODES) - 1)
#define me nodes[self]
#define saved states[0]
#define applied states[held]
#define last states[end]
#define ROOM (end < TAIL)

typedef Outcome {
  byte value;
  byte batches; /* those that have taken effect */
  byte mayHold; /* the nodes that may have the lock */
  byte expired;
  bool doubt    /* mayHold may lack a node, since held records may have been lost */
};

typedef Node {
  bool linked = true; /* this active has welcomed it, and the connection stands */
  bool leased = true;
  bool granted;
  bool returning;     /* its return is on its way, behind its batch */
  byte copy = NONE;
  byte batch = NONE;  /* kept for resending until it is saved */
  byte base;          /* what that batch's section read */
  byte read = NONE;   /* what a section read, whose release has yet to return */
  byte seen;          /* the last of the states that it has been shown */
  bool sawLost        /* which its check-in would reveal */
};

Outcome states[TAIL + 1];
byte held, end;
Node nodes[NODES];
byte batchCount;

/* The active's memory. */
byte holder = NONE;
byte checkedIn = ALL;
bool knowsHolder = true;

/* Each flag puts one unsafe reading in place of the rule after its #else. */

#ifdef RELEASE_WHEN_HELD
#define IS_SAFE(index) ((index) <= held)
#else
#define IS_SAFE(index) ((index) == 0)
#endif

#ifdef PASS_WHEN_LOGGED
#define SHOWN end
#else
#define SHOWN held
#endif

#ifdef GRANT_BEFORE_ITS_RECORD
#define IS_ON_RECORD(n) HAS(last.mayHold, n)
#else
#define IS_ON_RECORD(n) (HAS(listedThroughTail, n))
#endif

#ifdef EXPIRE_WHEN_HELD
#define GONE applied.expired
#else
#define GONE saved.expired
#endif

#ifdef EXPIRE_WITHIN_LEASE
#define MAY_EXPIRE (!me.leased || me.sawLost)
#else
#define MAY_EXPIRE (!me.leased)
#endif

#ifdef WELCOME_AFTER_LOSS
#define MAY_CHECK_IN true
#else
#define MAY_CHECK_IN (!me.sawLost)
#endif

#ifdef RETURN_AHEAD_OF_BATCH
#define BATCH_IS_IN true
#else
#define BATCH_IS_IN (me.batch == NONE || HAS(last.batches, me.batch))
#endif

#ifdef TRUST_OLD_COPY
#define KEEPS_COPY true
#else
#define KEEPS_COPY me.granted
#endif

#ifdef NO_DOUBT
#define DOUBT_AFTER_FULL_VOTE false
#else
#define DOUBT_AFTER_FULL_VOTE true
#endif

#ifdef FORGET_DOUBT
#define DOUBT_AFTER_TWO_VOTES false
#else
#define DOUBT_AFTER_TWO_VOTES last.doubt
#endif

#ifndef STRIPED
#define MAY_RETURN true
#define MAY_TURN_AWAY false
#else
#define MAY_TURN_AWAY true
#ifdef RETURN_WHEN_LOGGED
#define MAY_RETURN (me.batch == NONE || (IS_SERVED && HAS(last.batches, me.batch)))
#else
#define MAY_RETURN (me.batch == NONE || (IS_SERVED && HAS(applied.batches, me.batch)))
#endif
#endif

hidden byte i;
byte listedThroughTail; /* in mayHold from the held state to the last */

/* The log */

inline copyState(to, from) {
  to.value = from.value;
  to.batches = from.batches;
  to.mayHold = from.mayHold;
  to.expired = from.expired;
  to.doubt = from.doubt
}

/* Ends each step that changes the log. Unused states are zeroed, so that they make no difference. */
inline tidy() {
  for (i : end + 1 .. TAIL) {
    states[i].value = 0;
    states[i].batches = 0;
    states[i].mayHold = 0;
    states[i].expired = 0;
    states[i].doubt = false
  }
  listedThroughTail = ALL;
  for (i : held .. end) {
    listedThroughTail = listedThroughTail & states[i].mayHold
  }
  skip /* Spin lets no loop end a step */
}

inline append() {
  copyState(states[end + 1], last);
  end++
}

inline holdNext() {
  held++;
  tidy()
}

/* An expired node takes no more steps, so its past need not multiply the states. */
inline forget(who) {
  who.linked = false;
  who.granted = false;
  who.returning = false;
  who.copy = NONE;
  who.batch = NONE;
  who.base = 0;
  who.read = NONE;
  who.seen = 0;
  who.sawLost = false
}

inline saveNext() {
  for (i : 0 .. NODES - 1) {
    if
    :: nodes[i].linked && states[1].value != saved.value && nodes[i].seen == 0 &&
       (nodes[i].batch == NONE || HAS(saved.batches, nodes[i].batch)) ->
       nodes[i].copy = NONE /* an invalidation, which spares the batch's writer and its heirs */
    :: else
    fi
  }
  for (i : 1 .. end) {
    copyState(states[i - 1], states[i])
  }
  end--;
  held--;
  for (i : 0 .. NODES - 1) {
    nodes[i].seen = (nodes[i].seen > 0 -> nodes[i].seen - 1 : 0);
    if
    :: HAS(saved.expired, i) && !nodes[i].leased -> forget(nodes[i])
    :: else
    fi
  }
  tidy()
}

/* The new active has the log up to `kept`, and saves it all before it serves. */
inline failOver(kept, isFullVote) {
  end = kept;
  last.doubt = (isFullVote -> DOUBT_AFTER_FULL_VOTE : DOUBT_AFTER_TWO_VOTES);
  for (i : 0 .. NODES - 1) {
    assert(isFullVote || nodes[i].seen <= kept); /* one server's loss undoes nothing that was shown */
    nodes[i].sawLost = nodes[i].sawLost || nodes[i].seen > kept;
    nodes[i].seen = 0;
    nodes[i].linked = false;
    nodes[i].returning = false
  }
  copyState(saved, last);
  end = 0;
  held = 0;
  holder = NONE;
  checkedIn = 0;
  knowsHolder = false;
  tidy()
}

/* What the active does for one node */

#define IS_MEMBER (!HAS(last.expired, self))
#define IS_SERVED (me.linked && IS_MEMBER)
#define HAS_UNLOGGED_BATCH (me.batch != NONE && !HAS(last.batches, me.batch))

inline logBatch() {
  assert(me.base == last.value); /* no update is lost, and none rests on a lost one */
  last.value = me.batch;
  last.batches = last.batches | BIT(me.batch)
}

/* The node has seen as far as the batch that set the value. */
inline noteSeen() {
  i = SHOWN;
  do
  :: i > me.seen && states[i].value == states[i - 1].value -> i--
  :: else -> break
  od;
  me.seen = (i > me.seen -> i : me.seen)
}

inline checkIn(isTurnedAway) {
  append();
  if
  :: HAS_UNLOGGED_BATCH && !isTurnedAway -> logBatch()
  :: else
  fi;
  if
  :: me.granted ->
     assert(holder == NONE || holder == self);
     holder = self;
     knowsHolder = true;
     last.mayHold = last.mayHold | BIT(self)
  :: else -> holder = (holder == self -> NONE : holder)
  fi;
  me.copy = (KEEPS_COPY -> me.copy : NONE);
  me.linked = true;
  checkedIn = checkedIn | BIT(self);
  tidy()
}

#define MAY_GRANT \
  (IS_SERVED && me.batch == NONE && knowsHolder && (holder == NONE || HAS(GONE, holder)) && IS_ON_RECORD(self) && \
   states[SHOWN].value == last.value)

inline grant() {
#ifdef NEVER_EARLY
  assert(last.value == saved.value);
#endif
  holder = self;
  me.granted = true;
#ifndef GRANT_BRINGS_NOTHING
  me.copy = (states[SHOWN].value != saved.value -> states[SHOWN].value : me.copy);
#endif
#ifndef GRANT_SHOWS_NOTHING
  noteSeen();
#endif
  checkOneHolder()
}

inline checkOneHolder() {
  for (i : 0 .. NODES - 1) {
    assert(i == self || !(me.granted && me.leased && nodes[i].granted && nodes[i].leased))
  }
  skip
}

/* A node's sections */

#define MAY_ENTER (me.granted && me.leased && me.copy != NONE && me.read == NONE)

inline enter() {
  me.read = me.copy;
  assert(me.sawLost || me.copy == last.value) /* it sees every earlier release */
}

inline write() {
  batchCount++;
  me.batch = batchCount;
  me.base = me.copy;
  me.copy = me.batch
}

inline giveBack() {
  me.granted = false;
  me.returning = me.linked;
#if defined(STRIPED) && !defined(RETURNER_SAW_NOTHING)
  if
  :: me.batch != NONE -> noteSeen() /* It has been told that its batch is held. */
  :: else
  fi
#endif
}

#define IS_CONFIRMED \
  (me.linked && me.read != NONE && IS_SAFE(me.seen) && \
   (me.batch == NONE || HAS(states[(IS_SAFE(held) -> held : 0)].batches, me.batch)))

/* A release returns. So would an answer to a call, or anything sent to another stripe. */
inline acknowledge() {
  assert(me.read == 0 || HAS(saved.batches, me.read));
  assert(me.batch == NONE || HAS(saved.batches, me.batch));
  me.read = NONE;
  me.batch = NONE;
  me.base = 0
}

proctype node(byte self) {
  do
  :: d_step { MAY_ENTER -> enter() }
  :: d_step { MAY_ENTER && batchCount < BATCHES -> enter(); write() }
  :: d_step { IS_CONFIRMED -> acknowledge() }
  :: d_step { me.granted && MAY_RETURN -> giveBack() }
  :: d_step { me.linked -> me.linked = false; me.returning = false }
  :: d_step { me.leased -> me.leased = false }

  :: d_step { IS_SERVED && !me.leased -> me.leased = true; checkOneHolder() }
  :: d_step { IS_SERVED && me.copy == NONE && me.batch == NONE -> me.copy = states[me.seen].value }
  :: d_step { IS_SERVED && HAS_UNLOGGED_BATCH && ROOM -> append(); logBatch(); tidy() }
  :: d_step { IS_SERVED && me.returning && BATCH_IS_IN -> me.returning = false; holder = NONE }
  :: d_step { IS_SERVED && !HAS(last.mayHold, self) && ROOM ->
       append(); last.mayHold = last.mayHold | BIT(self); tidy() }
  :: d_step { HAS(checkedIn, self) && holder != self && HAS(last.mayHold, self) && ROOM ->
       append(); last.mayHold = last.mayHold & ~BIT(self); tidy() }
  :: d_step { MAY_GRANT -> grant() }
  :: d_step { MAY_GRANT -> holder = self; me.linked = false } /* the grant is lost on its way */
  :: d_step { !me.linked && IS_MEMBER && MAY_CHECK_IN && ROOM -> checkIn(false) }
  :: d_step { !me.linked && IS_MEMBER && MAY_CHECK_IN && ROOM && MAY_TURN_AWAY -> checkIn(true) }
  :: d_step { IS_MEMBER && MAY_EXPIRE && ROOM -> append(); last.expired = last.expired | BIT(self); tidy() }
  od
}

#define HEARD (checkedIn | GONE)

inline trustTheLog() {
#ifdef NEVER_AHEAD_OF_CHECK_IN
  assert(HEARD == ALL);
#endif
  knowsHolder = true
}

inline failOversTo(kept) {
  if
  :: d_step { kept >= held && kept <= end -> failOver(kept, false) }
  :: d_step { kept <= end -> failOver(kept, true) }
  fi
}

proctype stripe() {
  do
  :: d_step { held < end -> holdNext() }
  :: d_step { held > 0 -> saveNext() }
  :: d_step { !knowsHolder && !last.doubt && (last.mayHold & ~HEARD) == 0 -> trustTheLog() }
  :: d_step { last.doubt && HEARD == ALL && ROOM -> append(); last.doubt = false; knowsHolder = true; tidy() }
  :: failOversTo(0)
  :: failOversTo(1)
  :: failOversTo(2)
#if TAIL >= 3
  :: failOversTo(3)
#endif
  od
}

init {
  atomic {
    run stripe();
    run node(0);
    run node(1);
#if NODES >= 3
    run node(2)
#endif
  }
}
