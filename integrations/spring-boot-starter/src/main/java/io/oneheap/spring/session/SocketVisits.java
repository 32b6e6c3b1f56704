package io.oneheap.spring.session;

import io.oneheap.spring.output.ResponseGate;
import io.oneheap.spring.output.Senders;
import io.oneheap.spring.socket.Requests;
import jakarta.servlet.ServletRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The node's requests as its sockets see them. */
record SocketVisits(Visits visits) implements Requests {
  @Override
  public Senders senders(Consumer<CompletableFuture<?>> holdBack, Consumer<Throwable> fail) {
    return new SendingVisits(visits, holdBack, null, fail);
  }

  @Override
  public boolean isDispatching() {
    Visit own = visits.current();
    return own != null && own.isDispatching();
  }

  @Override
  public @Nullable ResponseGate gateOf(ServletRequest request) {
    return request.getAttribute(Exchange.ATTRIBUTE) instanceof Exchange exchange
        ? exchange.gate()
        : null;
  }
}
