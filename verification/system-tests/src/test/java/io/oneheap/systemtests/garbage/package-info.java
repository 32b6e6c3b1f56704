/** What no root reaches and no node holds is freed, and nothing else is. */
@NullMarked
package io.oneheap.systemtests.garbage;

import org.jspecify.annotations.NullMarked;
