/** Lists, deques and priority queues, each in the slots of one object. */
@NullMarked
package io.oneheap.runtime.collections.lists;

import org.jspecify.annotations.NullMarked;
