/** What a program's threads see when their locks and data lie on different stripes. */
@NullMarked
package io.oneheap.systemtests.stripes;

import org.jspecify.annotations.NullMarked;
