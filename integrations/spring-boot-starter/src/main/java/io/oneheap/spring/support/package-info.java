/** Small tools that the starter's packages share. Not for applications. */
@NullMarked
package io.oneheap.spring.support;

import org.jspecify.annotations.NullMarked;
