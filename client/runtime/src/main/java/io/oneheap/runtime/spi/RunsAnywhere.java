package io.oneheap.runtime.spi;

/** An executor or a future of the runtime's that a shipped section may call. Not for programs. */
public interface RunsAnywhere {}
