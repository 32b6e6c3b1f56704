/** What a product must offer to be measured, and the directory in which its processes work. */
@NullMarked
package io.oneheap.bench.servers;

import org.jspecify.annotations.NullMarked;
