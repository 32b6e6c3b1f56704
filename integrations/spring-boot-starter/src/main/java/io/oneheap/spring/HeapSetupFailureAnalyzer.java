package io.oneheap.spring;

import io.oneheap.HeapSetupException;
import org.springframework.boot.diagnostics.AbstractFailureAnalyzer;
import org.springframework.boot.diagnostics.FailureAnalysis;

/** Reports a missing agent, a bad setting or an absent server without a stack trace. */
final class HeapSetupFailureAnalyzer extends AbstractFailureAnalyzer<HeapSetupException> {
  @Override
  protected FailureAnalysis analyze(Throwable failure, HeapSetupException cause) {
    return new FailureAnalysis(
        "The application could not join its OneHeap heap. " + cause.getMessage(),
        "Correct that or, to run with no heap and the container's own sessions, as in a test, set"
            + " oneheap.enabled=false.",
        cause);
  }
}
