/** Lets the schedulers on a shared Quartz {@code RAMJobStore} carry on for one that has gone. */
@NullMarked
package io.oneheap.runtime.quartz;

import org.jspecify.annotations.NullMarked;
