# Importing another store's sessions

## The problem

A site that moves to OneHeap has live sessions in Redis or Valkey. A hand-made import needed a thread-local in a `SessionIdGenerator` to keep ids, and could not keep creation times.
A repeat silently replaced a live basket. Its 64 threads made 340 to 520 sessions a second, and 60 of them waited for one page of the `Timetable`. The aim was 5,000 a second: 3 million in ten minutes.

**That aim is not shown.** The import makes about 1,550 a second on four cores that it shares with three servers and Valkey, and it is then bound by those cores.

## The interface

| Option | Verdict |
|---|---|
| A stream of `Session`s | No. The caller would read one at a time, so a round trip of 0.5 ms allows 2,000 a second. One unreadable session would end the stream, and a repeat would read everything again |
| **A stream of ids, and a function that reads one** | Chosen. Sixteen threads read, a failure names its id, and a known id is not read. The starter needs no Redis library |

## A source that still changes

A second pass could refresh the sessions that nobody has used here. But a scan cannot show a logout, so the old cookie would stay good. So the first copy wins, and the guide has the traffic move first.
A visitor who comes before the import gets there is imported by the same call, from a filter. The import's length is then no outage.

A session with an attribute that cannot be stored is left out whole. Without that attribute it might be unsafe, as with a flag for a pending second factor. It is not marked, so a repeat takes it once the cause is mended.

## Remembering what has been imported

Each id gets a mark in a map of its own, in its session's batch. The marks take 144 bytes each, or 430 MB for 3 million, until `forgetImports`.
Dropping a mark at the source's deadline was rejected: a source that is still used moves that deadline, and some sessions have none.
The marks also make every failure safe to repeat. A full collection of over 3 s cost the first version its lease and ended the import, so a batch is now tried again after that too.

## Batches

A batch has up to 64 sessions that fall due at one time of the timetable, and makes a page of its own. Sessions in the order of a scan would need dozens of open pages in each batch, which all threads want.
It asks for all its keys at once: marks, ids and users. Requests take those in other orders, so it gives way after 1 s, and goes on in halves. Attributes go through `setAttribute`, so no rule exists twice.

## Deserialized collections

The heap shares only the collections that woven code makes, so it refused every real basket. Storing such attributes as copies would have left them under the stricter rules of copies for life.
Rebuilding them with the copier would refuse classes outside its packages, and those with serialization methods. So the import replaces just the collections, in place.

## Measurements

Spring Session's `RedisSessionRepository` filled a real Valkey on loopback with 400,000 sessions of 3 KB, and half had a login. Each became 19 objects and 2.9 KB.
Two more came from form logins on the old site. Their cookies gave the same user, list, id and creation time on the new one: one through the filter, and one after the import.
Valkey, three servers and the node shared four cores of a busy machine, on JDK 17. Each row is one run. The rig is not kept.

| Run | Sessions a second | The node's processor time for each |
|---|---|---|
| By hand: `createSession` and `setAttribute` on 64 threads, warm, with no source to read | 742 | |
| The first version: 60,000 from a cold start, and 60,000 more | 1,100 and 1,430 | 2.3 and 1.85 ms |
| The first 100,000, from a cold start, with a cache of 128 MB | 1,170 | 2.1 ms |
| The next 300,000 | 1,550 | 1.5 ms |
| A repeat of all 400,000 | 73,000 | 0.03 ms |

The first version asked for `FrameworkHooks.classes()` for each attribute. That searches the class path each time, and took 11% of the node's time. A smaller cache was meant to spare the collector, and gained nothing that showed.
The rest is flat: collecting garbage takes 15%, sharing the objects 14%, and reading and deserializing 10%. Replacing the collections takes 3%.

**Extrapolated,** 3 million take 32 minutes on these four cores, and 5,000 a second need about 13 such cores. The active's main thread spent 0.22 ms on a session, which limits one stripe to 4,500 a second there.
A node's single-threaded part is of about the same size. So ten minutes should take two stripes and two importing nodes. Nobody has run that.
