/** Delegated methods, on real nodes. */
@NullMarked
package io.oneheap.systemtests.delegation;

import org.jspecify.annotations.NullMarked;
