# Sharing the JDK's everyday types

## The problem

Quartz's `RAMJobStore` was refused for its logger. Behind that were `Date`, `Class` and `TimeZone`
fields, a callback that belongs to one node, and a cron expression whose parsed form is transient.
Ordinary classes have the same fields, and Jackson fills them with collections that the agent never saw.

## Dates, calendars, entries and exceptions

| Option | Why not, or why |
|---|---|
| Copy as a value | `date.setTime` after the store would be lost silently |
| A subclass, as for collections | The JDK and drivers make most dates, and `Date.equals` and serializers test the class |
| Rewrite each class by hand, as for `BitSet` | About 300 lines a class, and `Calendar` is far harder |
| **Run the JDK's own method on a copy, and write back what changed** | Chosen. A class needs only a way to read its state and to make an instance from it |

That state is a `JdkState`, whose parts are further fields of a `Layout`. So it also serves woven
subclasses: an application's exception, or the nodes of Guava's `LinkedListMultimap`, which extend
`SimpleEntry`. The JDK's class is rewritten only when a node first shares one. From then on each call
on any instance looks it up by identity. That cost has not been measured.

Exceptions and time zones hardly ever change, so their real fields stay right and only their
mutators are rewritten, to throw.

A calendar's time is not its state: `set(MONTH, FEBRUARY)` on the 31st means one thing if a `get`
follows and another if a `set` does. So the pending fields are stored, and a read that settles them is a
write. `Date`'s deprecated setters keep such state too, in the node's time zone, and are refused.

## Loggers

A field that stayed on its node would be null on all others, and Quartz logs in `initialize`. So a
logger travels as its name. The first attempt failed because shading renamed the string `org.slf4j.Logger`.

## Collections that a library made

| Option | Why not, or why |
|---|---|
| Copy at the store | A write through the old reference would be lost |
| Substitute in every library | Every class with a `new ArrayList` would be parsed at start, and every iterator guarded |
| Substitute in the classes of Jackson and Gson that create collections | Built (9bbcb167), and taken out. It changed programs that share nothing |
| **Refuse at the store** | Chosen. The program stores a copy, or names the library in `packages=` |

With substitutes, Jackson's default typing and `@JsonTypeInfo` wrote the substitute's class name, which an allow-list
of `java.util.` refuses and a JVM without the agent cannot load. Gson passed over an adapter that was registered for
`ArrayList`. Mending those two would leave every other test of a parsed collection's class.

A program that reads one object with Jackson 2 and exits took 1.66 s before and 1.72 s after. Those are
medians of nine runs on an overloaded machine, which ranged from 1.2 to 4.1 s, so they rule out only a large cost.

## Keys with their own equals

Such a key is placed by its `hashCode`, once the check that libraries' hash tables already had finds
no part that differs between JVMs. An edit of `hashCode` would hide the stored entries, so the type table
keeps a digest of its fields, constants and arithmetic. That check follows only an object's own fields,
so a key that hashes by reflection, or hashes an object that one of its parts returns, is refused.

## Left out

A subclass of `LinkedHashMap` is still refused. Changing its superclass to a shell would change its
serial form, and the backing would not call its overrides where the JDK does.
