/**
 * The promises under faults, on real processes. docs/internals/verification.md says which test
 * shows which.
 */
@NullMarked
package io.oneheap.systemtests.faults;

import org.jspecify.annotations.NullMarked;
