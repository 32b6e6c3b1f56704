package io.oneheap.spring.session;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.springframework.session.web.http.HttpSessionIdResolver;

/** Gives each request its session from the heap, and saves its changes. */
record OneHeapSessionFilter(Store store, HttpSessionIdResolver idResolver) implements Filter {
  private static final Log LOG = LogFactory.getLog(OneHeapSessionFilter.class);

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    HttpServletRequest asked = (HttpServletRequest) request;
    HttpServletResponse http = (HttpServletResponse) response;
    Exchange exchange =
        request.getAttribute(Exchange.ATTRIBUTE) instanceof Exchange known
            ? known
            : new Exchange(store, idResolver, asked, http);
    request.setAttribute(Exchange.ATTRIBUTE, exchange);
    SavingResponse saving = new SavingResponse(http, exchange.gate());
    SessionRequest withSession = new SessionRequest(asked, saving, exchange);
    Visit visit = exchange.visit();
    if (visit.isDispatching()) {
      chain.doFilter(withSession, saving); // A forward, an include or a nested error page.
      return;
    }
    if (request.getDispatcherType() == DispatcherType.ERROR) {
      visit.beginErrorPage();
    }
    exchange.requireUnaborted();
    visit.beginDispatch();
    try {
      chain.doFilter(withSession, saving);
    } catch (ServletException | RuntimeException e) {
      SessionBusyException busy = exchange.busy();
      if (busy == null || http.isCommitted()) {
        throw e;
      }
      // Not sendError, since the error page would need the session too.
      LOG.warn(busy.getMessage());
      http.reset();
      http.setStatus(HttpServletResponse.SC_SERVICE_UNAVAILABLE);
      http.setHeader("Retry-After", "1");
      http.setContentType("text/plain");
      http.getWriter().println("Another request is still using this session. Try again.");
    } finally {
      exchange.endDispatch();
    }
  }
}
