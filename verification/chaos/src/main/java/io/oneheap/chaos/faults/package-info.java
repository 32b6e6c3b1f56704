/** A cluster under load whose every link can be cut, and the faults that strike it. */
@NullMarked
package io.oneheap.chaos.faults;

import org.jspecify.annotations.NullMarked;
