/** What the tests on real processes share: their cluster, and commands as a user types them. */
@NullMarked
package io.oneheap.systemtests.harness;

import org.jspecify.annotations.NullMarked;
