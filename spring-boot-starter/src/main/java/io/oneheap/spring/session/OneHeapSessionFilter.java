package io.oneheap.spring.session;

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
import org.springframework.session.web.http.SessionRepositoryFilter;

/**
 * Runs Spring Session's filter on a {@link Visit}. That filter is made for each request, because
 * its repository is the only thing that it hands to the threads of an asynchronous one.
 */
record OneHeapSessionFilter(Store store, HttpSessionIdResolver idResolver) implements Filter {
  private static final Log LOG = LogFactory.getLog(OneHeapSessionFilter.class);
  private static final String VISIT = Visit.class.getName();

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    Visit visit = request.getAttribute(VISIT) instanceof Visit known ? known : new Visit(store);
    request.setAttribute(VISIT, visit);
    SessionRepositoryFilter<OneHeapSession> filter = new SessionRepositoryFilter<>(visit);
    filter.setHttpSessionIdResolver(idResolver);
    if (visit.isDispatching()) {
      filter.doFilter(request, response, chain); // A forward, an include or a nested error page.
      return;
    }
    HttpServletResponse http = (HttpServletResponse) response;
    visit.beginDispatch();
    try {
      filter.doFilter(
          new SavingRequest((HttpServletRequest) request, visit::save),
          new SavingResponse(http, visit::save),
          chain);
    } catch (ServletException | RuntimeException e) {
      SessionBusyException busy = visit.busy();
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
      visit.endDispatch();
    }
  }
}
