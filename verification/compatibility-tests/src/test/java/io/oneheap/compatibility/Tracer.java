package io.oneheap.compatibility;

import static net.bytebuddy.matcher.ElementMatchers.isMethod;
import static net.bytebuddy.matcher.ElementMatchers.nameStartsWith;

import java.lang.instrument.Instrumentation;
import java.util.concurrent.atomic.AtomicLong;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.asm.Advice;

/**
 * An agent made as tracing agents are: Byte Buddy advice, which is applied again on a retransform.
 */
public final class Tracer {
  public static final AtomicLong CALLS = new AtomicLong();

  static Instrumentation instrumentation;

  private Tracer() {}

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
    new AgentBuilder.Default()
        .disableClassFormatChanges()
        .with(AgentBuilder.RedefinitionStrategy.RETRANSFORMATION)
        .with(AgentBuilder.Listener.StreamWriting.toSystemOut().withErrorsOnly())
        .type(nameStartsWith("com.shop."))
        .transform(
            (builder, type, loader, module, domain) ->
                builder.visit(Advice.to(Tracer.class).on(isMethod())))
        .installOn(given);
  }

  @Advice.OnMethodExit(onThrowable = Throwable.class)
  static void count() {
    CALLS.incrementAndGet();
  }
}
