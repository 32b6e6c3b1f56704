# A short manual, with the fine print beside the code

## The problem

The manual had grown to about 90,000 words. Each fixed bug had added a rule, so a newcomer who wanted to share a map met the corner cases of skip lists on the same page. A review of the design asked for about 45,000.

## The options

| Option | Result |
|---|---|
| Delete the rules | Not tried. Each is a limit or a promise that some program meets |
| Shorten every sentence | Earlier passes had done that, and it had made them hard to follow |
| Put the rules in `Heap`'s Javadoc | Most belong to no method of it |
| **Say what most users need, and link to the package that keeps the exact rule** | Chosen. 53,400 words |

Most of the gain is moved text, and little is deleted. Nine pages of rules became [one](../../docs/reference/differences.md), written anew. Their text, the guides' corner cases and eight pages of internals went into `package-info.java` files nearly word for word.
That added about 3,000 lines of Javadoc to the client. The benchmarks' method and the simulator's page went beside their code.

## The costs

- A moved passage lost its links, so a few now say "as below" or "a known issue" with nothing to follow. They were not rewritten for newcomers.
- A reader of the exact rules gets Javadoc's markup, unless they open the release's Javadoc. The archive now has those files, so that the links work.

## Left

The operators' pages have 11,400 words, the reference 13,600 and the internals 14,300, against targets of 7,500, 11,500 and 9,000.
