package io.oneheap.spring.output;

import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.apache.commons.logging.LogFactory;

/**
 * After an exception in a committed response, Tomcat ends an HTTP/2 stream as a success, so the
 * client would take half a page for a whole one. Neither the servlet API nor Tomcat's has a call
 * that resets a stream.
 */
public final class TomcatOutput {
  private TomcatOutput() {}

  /** Does nothing in another container, or if nothing has left. Call it inside a dispatch. */
  public static void breakOff(ServletResponse response) {
    if (response instanceof ServletResponseWrapper wrapper) {
      breakOff(wrapper.getResponse());
    } else if (response
        .getClass()
        .getName()
        .equals("org.apache.catalina.connector.ResponseFacade")) {
      try {
        Object whole = field(response, "response").get(response);
        Object coyote = whole.getClass().getMethod("getCoyoteResponse").invoke(whole);
        Class<?> type = coyote.getClass();
        Object processor = field(coyote, "hook").get(coyote);
        if (processor.getClass().getName().equals("org.apache.coyote.http2.StreamProcessor")
            && (boolean) type.getMethod("isCommitted").invoke(coyote)) {
          Object buffer = field(whole, "outputBuffer").get(whole);
          field(buffer, "closed").set(buffer, true); // Or its close would end the stream well.
          cancelStream(field(processor, "stream").get(processor));
          Class<?> codes = type.getClassLoader().loadClass("org.apache.coyote.ActionCode");
          type.getMethod("action", codes, Object.class)
              .invoke(coyote, constant(codes, "CLOSE_NOW"), null);
        }
      } catch (ReflectiveOperationException | RuntimeException e) {
        LogFactory.getLog(TomcatOutput.class).error("A failed response was not broken off", e);
      }
    }
  }

  private static void cancelStream(Object stream) throws ReflectiveOperationException {
    Class<?> errors =
        stream.getClass().getClassLoader().loadClass("org.apache.coyote.http2.Http2Error");
    Method cancel = stream.getClass().getDeclaredMethod("doStreamCancel", String.class, errors);
    cancel.setAccessible(true);
    try {
      cancel.invoke(stream, "The session was not saved", constant(errors, "INTERNAL_ERROR"));
    } catch (InvocationTargetException e) {
      if (!(e.getCause() instanceof IOException)) { // It always throws that, for a writer.
        throw e;
      }
    }
  }

  private static Object constant(Class<?> type, String name) {
    return Stream.of(type.getEnumConstants())
        .filter(each -> ((Enum<?>) each).name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private static Field field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
