package io.oneheap.stripe.core;

import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.replication.base.ReplicaStatus;
import io.oneheap.replication.disk.Directory;
import io.oneheap.stripe.settings.KnownStripes;
import io.oneheap.stripe.settings.ServerSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Compares where a server's settings put it with what its data says. */
final class Placement {
  private final ServerSettings settings;
  private final KnownStripes known;
  private final Directory directory;

  /** Where the log ended when this server was first in step. */
  private long wholeAt = Long.MAX_VALUE;

  Placement(ServerSettings settings, KnownStripes known, Directory directory) {
    this.settings = settings;
    this.known = known;
    this.directory = directory;
  }

  /** The id comes from the disk, or on an empty one from the stripe's other servers. */
  void identify(long id) throws IOException {
    Optional<String> problem = StripeId.misplacement(id, settings.stripe());
    if (id != 0 && problem.isPresent()) {
      throw new IOException(directory + " " + problem.get() + ".");
    }
    known.identify(id, settings.topology());
  }

  /** Does {@link #identify} for a running server, if the id is new. */
  void follow(long id) {
    if (known.ownId() != id) {
      try {
        identify(id);
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    }
  }

  /**
   * Returns whether the settings lack some founding stripes, and no list has yet said where they
   * are.
   */
  private boolean lacksStripes() {
    return known.saved() == null && StripeId.count(known.ownId()) > settings.topology().count();
  }

  /** Does {@link #caughtUp} once a mirror has applied the log that it first had. */
  void watchMirror(ReplicaStatus log) {
    if (log.phase() == ReplicaStatus.Phase.MIRROR) {
      wholeAt = Math.min(wholeAt, log.end());
      if (log.applied() >= wholeAt) {
        caughtUp();
      }
    }
  }

  /** The server has applied its whole log. It stops if it still {@link #lacksStripes}. */
  void caughtUp() {
    if (lacksStripes()) {
      String problem = directory + " " + wrongCount() + " List the heap's own stripes.";
      throw new UncheckedIOException(problem, new IOException(problem));
    }
    known.caughtUp();
  }

  /** Returns how many other stripes may know more. Old directories lack those that were added. */
  int witnesses() {
    int listed = StripeId.isAdded(known.ownId()) ? 0 : settings.topology().count();
    return Math.max(listed, known.list().count()) - 1;
  }

  Optional<String> warning() {
    StripeList list = known.list();
    if (lacksStripes()) {
      return Optional.of("It " + wrongCount());
    } else if (!list.isKnown() && list.edition() > 0) {
      return Optional.of("This stripe has been removed from its heap. Stop its servers.");
    } else if (!list.isKnown() && StripeId.isAdded(known.ownId())) {
      return Optional.of("This stripe is in no heap until `oneheap stripes add` has finished.");
    } else if (list.edition() == 0 && list.count() < settings.topology().count()) {
      return Optional.of("It " + wrongCount() + " `oneheap stripes add` adds a stripe.");
    }
    return Optional.empty();
  }

  private String wrongCount() {
    return "belongs to a heap of %s, and the settings list %s."
        .formatted(stripes(StripeId.count(known.ownId())), stripes(settings.topology().count()));
  }

  private static String stripes(int count) {
    return count == 1 ? "1 stripe" : count + " stripes";
  }
}
