# A node whose cache is far too small slows as unread objects gather (open)

A fetch brings up to 128 objects, or 32 KB, that the wanted one leads to. The server's `Neighbours` does not ask whether the node reads them.
If busy objects lead to a long history that nobody reads, a node that keeps evicting them gets that history again and again.

With a cache of 300 KB, on four stripes and eight busy cores, one call that reads 18 objects and their parts went from 1.6 s to 15 s in a quarter of an hour. That broke `recovering` twice. No answer was wrong.
With the history unlinked it stayed at 2 s, for the eight minutes that were tried. With 1 MB it took about half a second. [The runs](../measurements/promises-on-whole-decks.md#why-four-stripes-slow-down) have the figures.

No test is expected to fail for it. A remedy would be to send fewer neighbours to a node that evicts them unread.
