package io.oneheap.spring.socket;

import io.oneheap.spring.output.ResponseGate;
import io.oneheap.spring.output.Senders;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.springframework.http.server.ServletServerHttpRequest;

/**
 * Has the responses of a SockJS session over HTTP follow the senders of the messages that it keeps
 * for them. Once one of those has failed, so does each response. Thread-safe.
 */
final class SockJsOutlet {
  private final Requests requests;
  private final Senders senders;
  private final List<CompletableFuture<?>> owed = new ArrayList<>(0);

  /** That of the latest request, which may lead to the session. */
  private WeakReference<@Nullable ResponseGate> gate = new WeakReference<>(null);

  SockJsOutlet(Requests requests) {
    this.requests = requests;
    senders = requests.senders(this::owe, cause -> owe(CompletableFuture.failedFuture(cause)));
  }

  Senders senders() {
    return senders;
  }

  private synchronized void owe(CompletableFuture<?> save) {
    forgetSaved();
    owed.add(save);
    ResponseGate latest = gate.get();
    if (latest != null) {
      latest.holdBackIfOpen(save);
    }
  }

  synchronized void fetchedBy(Object request) {
    ResponseGate fetching =
        request instanceof ServletServerHttpRequest servlet
            ? requests.gateOf(servlet.getServletRequest())
            : null;
    if (fetching != null) {
      gate = new WeakReference<>(fetching);
      forgetSaved();
      owed.forEach(fetching::holdBackIfOpen);
    }
  }

  private void forgetSaved() {
    owed.removeIf(save -> save.isDone() && !save.isCompletedExceptionally());
  }
}
