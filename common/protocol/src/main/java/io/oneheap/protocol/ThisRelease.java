package io.oneheap.protocol;

/** Says which release this build is. A test keeps its version equal to the one in the pom. */
public final class ThisRelease {
  public static final Release RELEASE = new Release("0.3.1-SNAPSHOT", 1, 4);

  private ThisRelease() {}
}
