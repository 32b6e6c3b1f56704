# Security and configuration

## The problem

Anyone who could reach a server's port could read the heap, change it, or pose as a mirror. Settings
were flags on servers and properties on nodes, and a misspelt property was ignored.

## Where TLS goes

A server's one core thread reads its sockets, and hands most writes to two other threads.

| Option | Verdict |
|---|---|
| Netty's `SslHandler` | Not built. It encrypts and writes on the socket's loop, which would put every write back on the core thread; [server-speed.md](server-speed.md) has what those cost |
| Netty with BoringSSL | Not built. The same, and a native library for each platform in the agent's jar |
| A sidecar proxy | Not built. It cannot tell the server the caller's role |
| **The JDK's `SSLEngine`, driven by `TlsLayer`** | Chosen. Whoever writes also encrypts, and the agent bundles nothing new. The price is 250 lines that a library would have had |

[security.md](../../docs/operating/security.md#cost) has the cost. The goal is under 15%. The medians are just within it, but the machine was too
busy to show that, and nothing has been tuned. Thousands of requests a second, in the order run, plain then TLS:
125 and 147, 178 and 169, 170 and 92, 105 and 128, 153 and 132.

## Credentials

- **One PEM file for each role**, with the key, the certificate and the authorities. With three files, a
  process could read a new key beside an old certificate. A key store would need a password, which is one
  more secret to place. `curl` takes the same file.
- **No check of host names** on our own links. The authority is the cluster's alone, and only servers have
  that role, so a name adds nothing, and proxies and `--dial` would break it.
- **Revoking is replacing the authority.** It needs no list to distribute, and the rotation had to exist anyway.
- **Open links outlive a certificate's date.** Closing them would turn a missed renewal into an outage at a known second.
- Bouncy Castle writes the certificates, since the JDK has no public way but `keytool`, which is a JVM start for each step.
  It adds about 5 MB to the command's jar, and nothing to the agent's.

## What failed

**Resumed sessions.** After a rotation, a long-lived operator's client could not reach any server for two
minutes, until the test gave up. It kept resuming a session made with its old certificate. It also went on reaching
a server whose certificate had expired. Now each blocking call has a context of its own, a server's tickets last a
second, and the role is checked again after every handshake.

**Handshakes in order of arrival.** A handshake visits the helper threads four times, and a node gives up after 2 s.
In a crowd each visit waited behind all the others, so callers gave up with their work nearly done. Callers that
retry as nodes do, against a server just started, one run each on a busy machine:

| Order | 200 callers | 1,000 callers |
|---|---|---|
| Of arrival (commit 0199a02) | 3.4 s, 400 dials | 16.2 s, 7,290 dials |
| Furthest along, then newest | 1.1 s, 200 dials | 2.8 s, 1,323 dials |

## The cluster's file

| Option | Verdict |
|---|---|
| YAML or HOCON | A parser in the agent's jar, for a dozen flat settings |
| `java.util.Properties` | It has no line numbers, keeps a comment after a value, drops backslashes, and lets a second line silently win |
| **`name = value`, by one regular expression** | Chosen. The names are those of the system properties and of Spring's |

Refusing every unknown `ONEHEAP_*` variable looked right, but Kubernetes sets `ONEHEAP_PORT` in every pod near a
service called `oneheap`, and the Spring starter would pass that on as a property. So only near misses are refused there.

## A replaced authority

An open link was rechecked by the name of its chain's issuer. So a root that was replaced by a new key
of the same name left its links open. Checking the last certificate's signature would not do either:
the peer chooses its chain, and can append the new authority to it.

The recheck now runs the handshake's own path validation against today's authorities, as of the time
that the link opened. Validating as of now would also cut every link whose certificate has since
expired, which rotation does not require. `RevokedAuthorityTest` tries both chains.

## Private files

Data files took the umask, and were readable by all. They are now created with mode 600, which leaves
no moment in which another user could open them. Older files are restricted when they are opened.

That made `recover` run as root worse: its new identity file was unreadable to the server. Refusing
root would have stopped an operator in an emergency, so a file that root creates goes to its
directory's owner.
