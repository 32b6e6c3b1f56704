package io.oneheap.admin.console;

/** What a backup that follows the heap exports. */
public record FollowerVitals(boolean isRestorable, double lagSeconds, long bytes, long maxBytes) {}
